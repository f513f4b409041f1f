# A run that ended at a rejoin had no audit of its writes

- **Found by:** A model review of [the fix that ended such runs](bug-rejoin-with-one-faulty-node-exits-3.md).
- **Symptom:** A pair that drops every write of the workload gave no sighting under `read-committed`, if its run ended with more restarts than `max_faulty_nodes`. That can be every run of a campaign.
- **Cause:** The second restart may lose writes, so the audit was skipped. If the audit's own recovery needed such a restart, the seed failed instead.
- **Fix:** As after a watchdog's exit, another instance repeats the steps before the last outage, and is audited. An audit that exceeds the tolerance ends like a run.
- **Test:** `RejoinRunTest.writesBeforeARestartBeyondMaxFaultyNodesAreAudited`
- **Cost:** One more start and one replay for such a run, if it has a write in doubt and no anomaly. The writes of the last outage stay unaudited, since a correct target may lose them.
