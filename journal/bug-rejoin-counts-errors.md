# `rejoin: restart` counted its own kills as errors of the target

- **Found by:** An independent model tester of the clients, as a lead.
- **Symptom:** A run on a correct cluster listed `-CLOSED at BEGIN` among its errors.
- **Cause:** Such a restart is no step, so the workload reuses the node's idle connections, and only active sessions were marked as killed.
- **Fix:** `FaultInjector.restartSplitNodes` marks all sessions of the node.
- **Test:** `FaultReplayTest.restartOfASplitNodeCountsNoErrorOfItsIdleSession`
- **Cost:** None.
