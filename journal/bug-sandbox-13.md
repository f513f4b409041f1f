# /dev/./urandom was not seeded

- **Found by:** an independent model tester.
- **Symptom:** A target that opened `/dev/./urandom`, the usual value of `java.security.egd`, got the host's bytes, and one seed gave several executions.
- **Cause:** The path was compared as text.
- **Fix:** `open` resolves dots, relative paths and symbolic links first, also for `/proc` and `/sys`. The disk model uses the same lookup, which now follows `/proc/self/fd` and `/proc/self/cwd`, and applies `..` after a link as the kernel does.
- **Test:** `PathAliasTest`, and `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`.
- **Cost:** One `lstat` for each name of an opened path.
