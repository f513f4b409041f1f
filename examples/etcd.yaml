# Three etcd members with linearizable reads. Expected: no anomaly.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/etcd-shim -am package
target:
  nodes: 3
  command: [etcd-shim/serve, linearizable, "{port}", "{port:client}", "{port:peer}", "{data_dir}", "{proxy:peer}", "{proxies:peer}"]
  env:
    SERVER_PROGRAM: /opt/isofarm-databases/etcd/bin/etcd # from .ci/install-databases; omit it to use PATH
isolation: serializable
model: strict-serializable
faults: [kill, pause, partition]
duration: 2m
