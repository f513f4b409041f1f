# HSQLDB with multiversion concurrency control, embedded. No anomaly is expected.
name: hsqldb
target:
  protocol: jdbc
  driver: /opt/isofarm-databases/jdbc/hsqldb.jar # from .ci/install-databases
  url: jdbc:hsqldb:mem:kv;hsqldb.tx=mvcc
isolation: snapshot-isolation
duration: 1m
