# `power-loss` kept read-only files

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A store that never synced its files of mode 444 passed, unless isofarm was root.
- **Cause:** Files that could not be opened for writing were skipped.
- **Fix:** The permission is added for the revert.
- **Test:** `DiskTest.powerLossRevertsReadOnlyFile`.
