# The data directory appeared as a tmpfs

- **Found by:** an independent model tester.
- **Symptom:** A store that omits its syncs on a tmpfs, as libmdbx does, was reported for a lost commit. `statfs-reports-tmpfs` is a second input.
- **Cause:** `statfs` kept the type of the tmpfs that holds the files, and `/proc/mounts` listed `/tmp` as one.
- **Fix:** Both show ext4 for everything but `/dev` and memory files. `/etc/mtab` and other links to the list of mounts lead to the emulated one. The device number stays, since an anonymous one is legal for a disk.
- **Test:** `PowerLossTest.onlySharedMemoryIsOnATmpfs`.
- **Cost:** None is known. The emulated calls were not timed.
