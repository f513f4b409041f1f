# A task that waited for a lock was a hang

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** HSQLDB's `CHECKPOINT`, from the manual, hung beside an open transaction.
- **Cause:** The shim library never listed a task in `WAITS`.
- **Fix:** It lists a waiting task after 100 ms. A shorter wait is usually for a background thread, and would make schedules depend on timing.
- **Test:** `ShimTest.listsWaiterOutsideTransaction`.
