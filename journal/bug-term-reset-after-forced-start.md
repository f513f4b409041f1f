# term-reset-after-forced-start: a start discards a term of 16 digits

- **Found by:** an independent model tester of the core.
- **Symptom:** After a forced cold start, every start forgot its term and vote. With one replica down, another that was stopped during an
  election did not rejoin.
- **Cause:** The term of a forced start follows the microseconds of the clock, and `LogRepair` took over 15 digits for corruption.
- **Fix:** It accepts 18 digits, the most that always fit a `long`.
- **Test:** `LogRepairTest.voteInTheTermOfAForcedStartIsKept`.
