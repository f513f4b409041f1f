# PostgreSQL at serializable, killed and paused. No anomaly is expected.
name: postgresql-kill
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql/bin # from .ci/install-databases; omit it to use PATH
  settings: # each run draws one value of each
    shared_buffers: [2MB, 1MB]
    wal_buffers: [4MB, 32kB]
isolation: serializable
faults: [kill, pause]
duration: 1m
