# RocksDB's TransactionDB, killed and restarted. Expected: no anomaly.
# With a last argument no-log, RocksDB writes no log, and acknowledged commits are lost.
target:
  command: [rocksdb-shim/serve, pessimistic, "{port}", "{data_dir}"]
isolation: snapshot-isolation
faults: [kill]
duration: 30s
