# PostgreSQL 12.3 admits G2-item at serializable. The bug was fixed in the next release.
name: postgresql
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql-12.3/bin # from .ci/install-databases
isolation: serializable
duration: 1m
