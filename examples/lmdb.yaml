# LMDB behind a C shim. Expected: no anomaly.
# Build it first: make -C examples/lmdb-shim
target:
  command: [lmdb-shim/build/lmdb-shim, "{port}", "{data_dir}"]
isolation: serializable
duration: 30s
