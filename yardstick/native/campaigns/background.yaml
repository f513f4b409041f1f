# The tuning bugs of background threads and timers.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs=background-1,background-3,background-4,background-6,background-7"]
isolation: serializable
model: strict-serializable
duration: 2m
