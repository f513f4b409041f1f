# `max_faulty_nodes: 2` ended runs with an exception

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** `IllegalArgumentException: -1`.
- **Cause:** A discarded draw of a fault still counted its node as faulty.
- **Fix:** Only a started fault counts.
- **Test:** `FaultSourceTest.discardedDrawDoesNotCountTowardMaxFaultyNodes`.
