# The tuning races that need no fault.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs=race-1,race-4,race-5,race-7,race-8"]
isolation: serializable
model: strict-serializable
duration: 2m
