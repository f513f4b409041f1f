# An msync in /dev/shm hid a missing directory sync

- **Found by:** an independent model tester.
- **Symptom:** A store renamed its log from `TMPDIR`, never synced the directory, and passed because it called `msync` for a counter in `/dev/shm`. This was a regression from [the fix of disk-model-gaps](bug-disk-model-gaps.md).
- **Cause:** Every sync outside `{data_dir}` committed the renames from and to other directories.
- **Fix:** Only a sync on the mount of `{data_dir}` does.
- **Test:** `OutsideChangeTest.renameIsUndoneWhollyOrNotAtAll`.
- **Cost:** A sync of an unrelated file in `TMPDIR` or `/tmp` still commits these renames, as it can on ext4.

## The same on one file system

An unrelated file in `TMPDIR` hid the missing sync too. A sync of an outside file now follows the rule of `{data_dir}`: it commits the renames before that file's last growth, resize or rename.
A directory or an empty file commits all of them, since no outside creation is logged. A file that grows after the rename still commits it, as the journals of ext4 and XFS do.
`OutsideChangeTest` has eight further scripts, of which four failed before.

That change gave a false alarm, which a model tester found: a correct store sized its outside file by `truncate` on the path, or created it by `link`, and neither counted as a change.
Both now do, and two further scripts failed before.
