# A MongoDB replica set with majority write concern. Expected: no anomaly.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/mongodb-shim -am package
target:
  nodes: 3
  command: [mongodb-shim/serve, majority, "{port}", "{port:peer}", "{data_dir}", "{proxy:peer}", "{proxies:peer}"]
  env:
    SERVER_PROGRAM: /opt/isofarm-databases/mongodb/bin/mongod # from .ci/install-databases; omit it to use PATH
isolation: snapshot-isolation
faults: [kill, pause, partition]
duration: 3m
