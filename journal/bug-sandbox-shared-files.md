# Sandboxes share the files that a target names after its port

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** The SQLite shim, changed to keep its data in `state/{port}` under its working directory, passed natively with 55,864 transactions.
  With `execution: sandbox` and three slots it got six groups, among them garbage reads and future reads. Their cases were flaky.
- **Cause:** Native instances get distinct ports. Node 1 of every sandbox gets port 20001, and process ids repeat too. Only `/tmp`, `/var/tmp` and
  `/dev/shm` are private; the working directory and the bundle are the host's, and writable. So all sandboxes opened one database.
- **Options, none built:** A port that depends on the seed makes a collision rare, but concurrent replays of one case still collide. A read-only
  host would turn the anomalies into a start failure, but refuses targets that write a log beside their program. An overlay mount for each
  instance is the right fix. It needs Linux 5.11 in a user namespace, and one mount for each writable file system.
- **Open:** `SandboxReplayTest.instancesDoNotShareADirectoryThatIsNamedAfterThePort` is expected to fail.
