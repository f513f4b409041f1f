# The kernel gave a killed node's port to another program

- **Found by:** `FaultCaseIT`, once, at a load of 100.
- **Symptom:** Exit code 3: "node 1 cannot restart, because one of its ports is in use".
- **Cause:** The port is ephemeral, and was free from the kill until the restarted server bound it.
- **Fix:** `PortHolder` keeps it bound from the kill until the new process starts. A single node that loses it during its start-up starts again,
  also if another step noticed the exit first.
- **Rejected:** Holding it during the start-up too. An independent model tester showed a false crash and a false hang of a server that first tests its
  port, and a crash that an unrelated log line hid.
- **Test:** `RestartPortTest`
