# RocksDB's TransactionDB with two memtable sizes, of which each run draws one.
# With the small one, 11.8.1 can crash in a conflict check; see docs/performance.md.
target:
  command: [env, "WRITE_BUFFER_BYTES={setting:write_buffer}", rocksdb-shim/serve, pessimistic, "{port}", "{data_dir}", memory]
  settings:
    write_buffer: [67108864, 65536]
isolation: snapshot-isolation
duration: 30s
