# operator-19: `run` hid a full disk

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** It printed only "waiting for a coordinator leader".
- **Cause.** Status 507 counted as a missing leader, and the message was dropped.
- **Fix.** The command prints the cause while it waits for space.
- **Test.** `LeaderTransportTest.fullDiskOfTheLeaderIsNamed`.
