# The kernel gave a killed node's port to another program

- **Found by:** `FaultCaseIT`, once, at a load of 100.
- **Symptom:** Exit code 3: "node 1 cannot restart, because one of its ports is in use".
- **Cause:** The port is ephemeral, and was free from the kill until the restarted server bound it.
- **Fix:** From the first kill on, `PortHolder` keeps it bound without listening, if the killed server's connections show `SO_REUSEADDR`. If a restart
  then exits with a port conflict in its log, the ports are released. A single node's failed restart is also repeated if another step noticed it first.
- **Test:** `RestartPortTest`
- **Cost:** A server that tests its port without `SO_REUSEADDR`, and then listens with it, starts twice. A cluster of these can get exit code 3, and
  one that exits without naming the conflict a crash.
