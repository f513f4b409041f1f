# `power-loss` kept a file that was renamed into the data directory

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A store that never synced its checkpoint passed.
- **Cause:** Only writes inside the directory were recorded. A row of `DiskTest` expected that.
- **Fix:** Every write on the same device is recorded, and only files that end up in the directory are reverted. Those writes count toward the limits
  of the undo log, and cost two further `stat` calls.
- **Test:** `DiskTest.powerLossKeepsSyncedData`.
