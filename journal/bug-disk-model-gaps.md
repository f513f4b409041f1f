# Some changes of metadata were never lost

- **Found by:** a review of the disk model.
- **Symptom:** A rename out of `{data_dir}` made all earlier directory operations durable, which hid missing syncs.
- **Cause:** The model could not undo that rename, and committed the journal instead.
- **Fix:** The rename of a file keeps a link, as a deletion does, and can be lost. Any sync outside the directory commits the renames from and to other directories, which share their journal. `chown` and `utimensat` make the next `fsync` commit the journal.
- **Kept:** a directory that moves out still commits the journal, and the times of `utimensat` survive. Guests have one user, so `chown` has nothing to undo. A directory sync that ext4 and XFS make redundant is not required, since its report would be a false alarm.
- **Test:** `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`.
- **Cost:** A file that is renamed out of `{data_dir}` keeps its space until the next sync. It was not timed.
