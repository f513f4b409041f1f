# start-listener: a port that the server had closed again counted as foreign

- **Found by:** a model developer, with the script of targets-6 under extreme load.
- **Symptom:** A campaign with faults exited 2: "another process listens on {port}".
- **Cause:** The start connected to the port and then looked for its owner. A listener that had closed in between had none.
- **Fix:** If the nodes do not own their ports, the start waits for the listeners once more.
- **Test:** `TargetLaunchTest.portThatTheServerClosesAgainIsNotForeign`.
