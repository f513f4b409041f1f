# Apache Derby, embedded. Version 10.16 has a rare phantom at serializable.
name: derby
target:
  protocol: jdbc
  driver: [/opt/isofarm-databases/jdbc/derby.jar, /opt/isofarm-databases/jdbc/derbyshared.jar] # from .ci/install-databases
  url: jdbc:derby:memory:kv;create=true
isolation: serializable
duration: 1m
