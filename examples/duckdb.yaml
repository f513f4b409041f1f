# DuckDB, embedded. Expect a lost update: an update of a concurrently deleted row commits.
name: duckdb
target:
  protocol: jdbc
  driver: /opt/isofarm-databases/jdbc/duckdb_jdbc.jar # from .ci/install-databases
  url: "jdbc:duckdb:{data_dir}/kv.db"
  settings: {threads: 1, memory_limit: 1GB, autoinstall_known_extensions: false}
isolation: snapshot-isolation
duration: 1m
