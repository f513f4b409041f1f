# No bug. Any finding is a false alarm.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs="]
isolation: serializable
model: strict-serializable
duration: 2m
