# The script of a race took a deadlock for a hang

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** It exited 1 on a correct server that leaves deadlocks to its clients.
- **Cause:** Every stall of a repetition was a hang.
- **Fix:** Several waiters give exit code 3. A sole waiter is a hang only after the idle transactions are rolled back.
- **Test:** `PythonVerdictTest.deadlockInRaceIsNoHang`
- **Cost:** None.
