# An msync in /dev/shm hid a missing directory sync

- **Found by:** an independent model tester.
- **Symptom:** A store renamed its log from `TMPDIR`, never synced the directory, and passed because it called `msync` for a counter in `/dev/shm`. This was a regression from [the fix of disk-model-gaps](bug-disk-model-gaps.md).
- **Cause:** Every sync outside `{data_dir}` committed the renames from and to other directories.
- **Fix:** Only a sync on the mount of `{data_dir}` does.
- **Test:** `OutsideChangeTest.renameIsUndoneWhollyOrNotAtAll`.
- **Cost:** A sync of an unrelated file in `TMPDIR` or `/tmp` still commits these renames, as it can on ext4.
