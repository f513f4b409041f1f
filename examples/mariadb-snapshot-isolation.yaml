# With innodb_snapshot_isolation ON, MariaDB's repeatable read is checked as snapshot isolation.
# Version 10.11.19 violates that through secondary indexes and table rebuilds.
# With `disabled_features: [access-paths, maintain]`, expect nothing.
name: mariadb
target:
  protocol: mariadb
  settings:
    innodb_snapshot_isolation: "ON"
isolation: repeatable read
duration: 30s
