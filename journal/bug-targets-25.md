# targets-25: `clock` still crashes PostgreSQL behind `jdbc`

- **Found by:** an independent model tester of the connectors.
- **Symptom:** A false crash, as in targets-4.
- **Cause:** Only the listening process was checked for timer signals, and PostgreSQL's children handle them.
- **Fix:** Its children are checked too, so `clock` is refused there.
- **Test:** `WallClockTest.refusesProcessWhoseChildHandlesTimerSignal`.
