# No bug, with faults. Any finding is a false alarm.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs="]
isolation: serializable
model: strict-serializable
faults: [kill, power-loss, slow-disk, disk-error]
duration: 2m
