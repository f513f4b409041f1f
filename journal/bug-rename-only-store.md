# The set-up check refused a store that only renames files into its directory

- **Found by:** A model tester, as an unconfirmed lead.
- **Symptom:** With a disk fault, a store that writes and syncs each file in `TMPDIR` and renames it into `{data_dir}` would be refused, because "a commit caused no such call".
- **Cause:** `Preflight` counted only writes to files in that directory.
- **Fix:** A new name or inode there counts too, except for `slow-disk` without the sandbox, which could hold nothing.
- **Test:** `PreflightTest.storeThatOnlyRenamesFilesIntoItsDirectorySuitsPowerLoss`
- **Cost:** None.
