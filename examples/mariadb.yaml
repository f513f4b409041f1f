# MariaDB's repeatable read is snapshot isolation only with innodb_snapshot_isolation ON.
# With OFF, expect lost update and read skew.
name: mariadb
target:
  protocol: mariadb
  settings:
    innodb_snapshot_isolation: "OFF"
isolation: repeatable read
model: snapshot-isolation
duration: 30s
