# PostgreSQL with two standbys was accused of a stale read

**Found by** an independent model tester.

**Symptom.** With `nodes: 3`, `remote_apply` and a real-time model, a partition gave a stale read on node 3.

**Cause.** `synchronous_standby_names=*` waits for one standby, although the manual calls all of them synchronous.

**Fix.** The setting has the number of standbys.

**Test.** `PostgresqlCommandsTest`. The tester's case went from 4 hits in 10 replays to none.

**Cost.** Commits wait while any standby is down, as they always did with two nodes.
