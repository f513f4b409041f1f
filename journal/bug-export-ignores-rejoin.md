# export-ignores-rejoin: an exported script ignored `rejoin: restart`

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** After a pause, the Python script reported a hang of a correct server that rejoins only by a restart.
- **Cause:** Those restarts are no steps, and the export did not read the setting.
- **Fix:** The script restarts the paused and partitioned nodes at each wait for recovery, and before its serial check. Of a link's two ends it
  prefers one that was killed or paused: another model tester showed that restarting the other exceeds `max_faulty_nodes` (export-restarts-healthy-node).
- **Test:** `PythonVerdictTest.pausedNodeThatRejoinsOnlyByARestartIsRestarted`, and two tests in `deployment_test.py`.
