# core-2: after an interrupted restore, no snapshot can be read

- **Found by:** an independent model tester of the coordinator and the worker.
- **Symptom:** A restore of a state above 15 MB was interrupted, and the cluster was used without another. After a clean restart every
  replica stayed closed, and its backups could not be restored.
- **Cause:** The received parts stayed in the state as one base64 string, which exceeded Jackson's default limit of 20 million characters.
  Nothing read a snapshot before the log behind it was compacted.
- **Fix:** `Json.MAPPER` has no limit on strings or names. A submission discards the parts and blobs of an unfinished restore (also
  operator-17). Every snapshot and backup is parsed before it is written, which costs one parse and a temporary second copy of the state. A
  restore in a log of formats 1 to 3 is still judged by the old limits (`LegacyRestoreLimits`), because accepting it on replay would change
  every later entry's effect.
- **Test:** `ReleasedDataTest` opens the snapshot and the backup of `interrupted-restore.zip`, which 1a22492c wrote. `RestorePartTest`
  covers both log formats and the unreadable state.
