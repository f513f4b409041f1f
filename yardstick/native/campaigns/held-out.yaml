# The bugs that were held out from the first tuning of the search.
target:
  bundle: ../../build/native/bundle
  command: [./server, "--port={port}", "--data-dir={data_dir}",
            "--bugs=race-2,race-3,race-9,background-2,background-5,disk-3,disk-6"]
isolation: serializable
model: strict-serializable
faults: [kill, power-loss, slow-disk, disk-error]
duration: 2m
