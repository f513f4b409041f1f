# With innodb_snapshot_isolation ON, MariaDB's repeatable read is checked as snapshot isolation.
name: mariadb
target:
  protocol: mariadb
  settings:
    innodb_snapshot_isolation: "ON"
isolation: repeatable read
duration: 30s
