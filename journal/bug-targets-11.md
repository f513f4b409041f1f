# `power-loss` spared a file with a reused inode number

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** An unsynced log survived after a deleted `O_DIRECT` file.
- **Cause:** Write-through files were remembered by number alone.
- **Fix:** `InodeSet` keeps a descriptor of each, and closes those of deleted files as it grows.
- **Test:** `DiskTest.powerLossKeepsSyncedData`, on a file system that reuses inode numbers.
