# export-ignores-rejoin: an exported script ignored `rejoin: restart`

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** After a pause, the Python script reported a hang of a correct server that rejoins only by a restart.
- **Cause:** Those restarts are no steps, and the export did not read the setting.
- **Fix:** The script restarts the paused and partitioned nodes at each wait for recovery, and before its serial check.
- **Test:** `PythonVerdictTest.pausedNodeThatRejoinsOnlyByARestartIsRestarted`.
