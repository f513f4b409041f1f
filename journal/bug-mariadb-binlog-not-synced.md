# mariadb-binlog-not-synced: MariaDB with a binary log lost commits at a power loss

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `log_bin` and `power-loss`, a correct server got a `lost-commit`.
- **Cause:** The settings that sync each commit lacked `sync_binlog`, whose default in MariaDB is 0.
- **Fix:** They include `sync-binlog=1`.
- **Test:** `SqlSettingsIT.mariadbSyncsItsBinaryLogUnderPowerLoss`.
