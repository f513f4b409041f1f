# /dev/./urandom was not seeded

- **Found by:** an independent model tester.
- **Symptom:** A target that opened `/dev/./urandom`, the usual value of `java.security.egd`, got the host's bytes, and one seed gave several executions.
- **Cause:** The path was compared as text.
- **Fix:** `open` resolves dots, relative paths and symbolic links first, also for `/proc` and `/sys`. The disk model uses the same lookup, which now follows `/proc/self/fd` and `/proc/self/cwd`, and applies `..` after a link as the kernel does.
- **Test:** `PathAliasTest`, and `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`.
- **Cost:** One `stat` for each `open`, and one `lstat` for each name if it finds a device or a file of `/proc` or `/sys`. With all fixes of the disk model, a run of PostgreSQL with six power losses took 7.7 to 9.1 s of CPU time, against 7.4 to 7.8 s under 4024f1f8, in three alternating runs on a busy machine.
