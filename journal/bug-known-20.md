# known-20: a healthy majority stops serving after one more crash

**Found by.** A model's review of the journal.

**Symptom.** With one of three replicas down, a second one that crashes and restarts on its intact disk stays closed until the
third returns or an operator forces a cold start.

**Cause.** A crash leaves no stop record, and the surviving peer cannot tell an intact disk from a restored one. The design that
rejoined here lost 72 of 350 acknowledged findings; see [the recovery gate](replication-recovery-gate.md#a-restored-snapshot).

**Decision.** Unchanged: the outage is the price of never losing those findings. Five replicas tolerate this case.

**Tests.** `RecoveryTest.replicaThatCannotProveItsDiskCurrentStaysClosed` requires this behavior.
