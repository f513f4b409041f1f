# PostgreSQL at serializable. No anomaly is expected.
name: postgresql
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql/bin # from .ci/install-databases; omit it to use PATH
isolation: serializable
duration: 1m
