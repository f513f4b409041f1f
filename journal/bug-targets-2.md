# The log decided whether an exit was a crash (also targets-19)

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A harmless "address already in use" hid crashes, and a taken port with another message was a crash.
- **Cause:** `TargetProcess.hasLostPort` searched the log, at any time.
- **Fix:** It binds the node's own TCP ports, before the start and at the exit, and only for a start that was never ready. A port that is taken only
  between those two moments is not noticed.
- **Test:** `FaultReplayTest.crashBesideHarmlessPortWarningIsCrash` and `restartOnTakenPortIsInconclusiveWithoutLogMessage`.
