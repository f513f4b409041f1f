# export-loses-port: an exported script reported a crash if another program took its port

- **Found by:** `ReplayEvidenceIT.replayRetestAndExportAgree`, once, on a machine with many other servers.
- **Symptom:** The server exited with "Address already in use". The Python script sent its steps to the listener on that port, and exited 1
  with "a crash or a hang".
- **Cause:** The script took any listener on the port for its server. Its reservation does not stop a program that chose the port
  earlier and binds it with `SO_REUSEADDR`, as a target of a concurrent campaign does.
- **Fix:** After each start the script checks that a process of the node owns the listener, and otherwise starts again on other ports. If
  that happens twice in a row, a forwarder listens for the server, as for a container, and the check ends. A run with faults is checked
  again at its end, and replaced if a restart lost the port. A model tester showed that a listener can be gone by then
  (export-brief-listener-at-restart), so the exit of a restarted node triggers a check too; `deployment_test.py` tests that.
- **Cost:** A scan of `/proc` in each run, and one more start behind a forwarder.
- **Test:** `PythonVerdictTest.listenerOfAnotherProgramIsNotTheServer` and `portThatIsTakenDuringARestartIsNoReproduction`; the control is
  `serverWhoseListenerAlwaysBelongsToAnotherProgramIsJudged`.
