# MySQL's repeatable read is weaker than snapshot isolation: expect lost update and read skew.
# Without `model`, the campaign checks what MySQL promises and finds nothing.
name: mysql
target:
  protocol: mysql
  bin_dir: /opt/isofarm-databases/mysql/bin # from .ci/install-databases; omit it to use PATH
isolation: repeatable read
model: snapshot-isolation
duration: 30s
