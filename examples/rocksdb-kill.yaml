# RocksDB's TransactionDB, killed and restarted. Expected: no anomaly.
# With a last argument no-log, RocksDB writes no log, and acknowledged commits are lost.
target:
  command: [env, "WRITE_BUFFER_BYTES={setting:write_buffer}", rocksdb-shim/serve, pessimistic, "{port}", "{data_dir}"]
  settings:
    write_buffer: [67108864, 65536] # each run draws one; the second flushes in the background
isolation: snapshot-isolation
faults: [kill]
duration: 30s
