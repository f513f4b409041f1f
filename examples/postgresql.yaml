# PostgreSQL at serializable. A long campaign finds a write skew in 18.6
# that needs over a thousand commits; see docs/performance.md.
name: postgresql
target:
  protocol: postgresql
  bin_dir: /opt/isofarm-databases/postgresql/bin # from .ci/install-databases; omit it to use PATH
isolation: serializable
duration: 1m
