# A file that was renamed out returned truncated

- **Found by:** an independent model tester.
- **Symptom:** A correct store renamed an obsolete file to `TMPDIR` and truncated it by that path. A power loss undid the rename and kept the truncation. This was a regression from [the fix of disk-model-gaps](bug-disk-model-gaps.md).
- **Cause:** Calls by path recognized only names in `{data_dir}`.
- **Fix:** They recognize a known inode under any name of the same mount, so `truncate`, `O_TRUNC`, `chmod` and `setxattr` are logged.
- **The same kind:** an undo left no file where the rename had replaced one, left two names after a further rename or link, and failed without root in a directory that had become read-only (`read-only-archive-stops-power-loss`). Each of these now commits the rename. Committing at every outside change was rejected: creating the next temporary file would hide a missing directory sync.
- **Test:** `OutsideChangeTest.renameIsUndoneWhollyOrNotAtAll`.
- **Cost:** A rename that replaces an outside file is never lost, as in the previous release.
