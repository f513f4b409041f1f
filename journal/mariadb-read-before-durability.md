# Is MariaDB's failure under `slow-disk` and `kill` a false alarm?

Ten minutes on MariaDB 10.11.19 at serializable, with all faults, gave one group: an `incompatible-order` that needs a held write and a
kill. A read saw an append whose `COMMIT` had not replied, and the recovery lacked it.

It is the server's own behavior. The check used no part of isofarm: a default server (`innodb_flush_log_at_trx_commit=1`), the `mariadb`
client, and a preloaded library that delays `pwrite` while a marker file exists.

1. Create the marker, and send `BEGIN; INSERT ...; COMMIT` on one connection. It does not reply.
2. On another connection, read the row in a serializable transaction, and commit.
3. Kill the server, delete the marker and restart.

In 5 of 5 rounds the read returned the row and committed, and the row was absent after the restart. Without the marker, the row survived
in 5 of 5 rounds. isofarm is unchanged.
