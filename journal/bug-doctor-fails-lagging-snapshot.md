# `doctor` failed a correct target whose snapshots lag

- **Found by:** An independent model tester of the clients, as a lead.
- **Symptom:** With a lag of 1 ms under `serializable`, a check's read missed the preceding commit, and the exit code was 3.
- **Cause:** The checks assumed real-time order under every model.
- **Fix:** Without that order, a check that fails after a commit is repeated once, with a delay of 1 s after each commit.
- **Test:** `DoctorTest.laggingSnapshotPassesUnderAModelWithoutRealTimeOrder`
- **Cost:** A failing check takes a few seconds longer.
- **Open:** A lag above 1 s still fails (`lagOfAlmostTheStatementTimeoutPasses`, expected to fail). A delay of `statement_timeout` would make
  the diagnosis of a broken target take many minutes. Campaigns do not run these checks.
