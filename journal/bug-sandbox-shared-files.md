# Sandboxes share the files that a target names after its port

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** The SQLite shim, changed to keep its data in `state/{port}` under its working directory, passed natively with 55,864 transactions.
  With `execution: sandbox` and three slots it got six groups, among them garbage reads and future reads. Their cases were flaky.
- **Cause:** Native instances get distinct ports. Node 1 of every sandbox gets port 20001, and process ids repeat too. Only `/tmp`, `/var/tmp` and
  `/dev/shm` are private; the working directory and the bundle are the host's, and writable. So all sandboxes opened one database.
- **Options:**
  - A port that depends on the seed makes a collision rare, but concurrent replays of one case still collide.
  - A read-only host turns the anomalies into a start failure, but refuses targets that write a log beside their program.
  - One overlay of `/` is impossible: in a user namespace the kernel refuses a lower directory that contains mounts.
  - An overlay of each top-level directory costs a dozen mounts at each start, and cannot copy up a directory of an unmapped owner, such as
    `/var/lib` for a user. Not built.
- **Fix:** The host is read-only (`mount_setattr`, so Linux 5.12). Before a call that changes a path outside the private directories, init mounts an
  overlay on the highest writable ancestor, or binds a copy of the single file. The working directory, `chdir` and the bundle get theirs at once,
  because a later mount does not affect paths that are relative to an open directory. What stays read-only counts as a
  [refusal](bug-sandbox-absent-feature.md).
- **Side effects:** An overlay's device number differs between instances. Guests now see devices numbered by first use, and the cache of scanned
  programs is keyed without the device.
- **Snapshots:** All layers are directories `layerN` in the instance's tmpfs, and `HostOverlays` lists their mount points. A restore into a new
  instance must copy the upper directories before it mounts them; the kernel does not allow changes below a mounted overlay.
- **Tests:** `IsolationTest.changesOfHostFilesArePrivate` and `SandboxReplayTest.instancesDoNotShareADirectoryThatIsNamedAfterThePort`.
