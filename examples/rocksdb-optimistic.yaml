# RocksDB's OptimisticTransactionDB with snapshots. Expected: no anomaly.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/rocksdb-shim -am package
target:
  command: [rocksdb-shim/serve, optimistic, "{port}", "{data_dir}", memory]
isolation: snapshot-isolation
duration: 30s
