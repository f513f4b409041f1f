# Three etcd members with serializable (local) reads, checked as strict. Expected: a stale read.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/etcd-shim -am package
target:
  nodes: 3
  command: [etcd-shim/serve, serializable, "{port}", "{port:client}", "{port:peer}", "{data_dir}", "{proxy:peer}", "{proxies:peer}"]
  env:
    SERVER_PROGRAM: /opt/isofarm-databases/etcd/bin/etcd # from .ci/install-databases; omit it to use PATH
isolation: serializable
model: strict-serializable
faults: [kill, pause, partition]
duration: 1m
