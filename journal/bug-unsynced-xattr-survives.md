# An unsynced extended attribute survived a power loss

- **Found by:** an independent model tester.
- **Symptom:** A store whose commit point is an extended attribute passed without syncing it.
- **Cause:** The model logged no change of an attribute.
- **Fix:** Such a change is an entry of the journal, as `chmod` is: `fsync` commits it, and `fdatasync` does not. Snapshots restore the attributes too.
- **Test:** `PowerLossTest.extendedAttributeIsDurableWithItsJournalEntry`.
- **Cost:** Each change of an attribute is one more entry of the model's journal. It was not timed.
