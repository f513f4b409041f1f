# The tuning bugs that need a fault.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs=race-6,disk-1,disk-2,disk-4,disk-5"]
isolation: serializable
model: strict-serializable
faults: [kill, power-loss, slow-disk, disk-error]
duration: 2m
