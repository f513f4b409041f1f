# export-loses-port: an exported script reports a crash if another program takes its port

- **Found by:** `ReplayEvidenceIT.replayRetestAndExportAgree`, once, on a machine with many other servers.
- **Symptom:** The server exited with "Address already in use". The Python script sent its steps to the listener on that port, and exited 1
  with "a crash or a hang".
- **Cause:** By that output, the script takes any listener on the port for its server, and then any exit of the server for a crash. The
  other listener was not identified.
- **Fix:** Open, and not attempted. The script should check that its node owns the listener (`find_port_owner`), and otherwise start again
  on another port.
- **Test:** None forces the collision yet.
