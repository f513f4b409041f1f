# PostgreSQL at serializable, killed and paused. No anomaly is expected.
name: postgresql-kill
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql/bin # from .ci/install-databases; omit it to use PATH
isolation: serializable
faults: [kill, pause]
duration: 1m
