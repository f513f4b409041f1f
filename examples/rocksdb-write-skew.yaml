# RocksDB's TransactionDB, checked against more than its snapshots promise. Expected: write skew.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/rocksdb-shim -am package
target:
  command: [rocksdb-shim/serve, pessimistic, "{port}", "{data_dir}", memory]
isolation: snapshot-isolation
model: serializable
duration: 30s
