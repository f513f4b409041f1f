# PostgreSQL with a synchronous standby, which serves the read-only transactions. Node 1 is the primary.
# The standby applies a commit after it has acknowledged it, so the model has no real-time order.
name: postgresql-standby
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql/bin # from .ci/install-databases; omit it to use PATH
  nodes: 2
isolation: repeatable-read
faults: [kill, pause, partition]
duration: 1m
