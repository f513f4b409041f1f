# slower-shrinks: two bug scripts needed longer waits

- **Found by:** a rerun of the bug scripts.
- **Showed as:** one script waited 151 s instead of under 60 s for both slots of a worker to fuzz. The publication of an intermittent case with 190 rows took 76 s to over 230 s.
- **Cause of the first:** a retry for which a drain would wait could spend the budgets of all other classes, with their credit of 2 minutes. Six findings that never replay therefore held one of two slots,
  although the drain was 9 minutes away.
- **Fix:** retries and labels keep to their own budget until the last 2 minutes of fuzzing. The wait is now 3 s. A first attempt let them borrow the time that the other classes had really left. That still took about 100 s,
  because half of two slots is hardly more than the 45% that those classes share.
- **The second** has a reduction of about 2,000 replays and a publication of about 10,000, of 6 to 30 ms each, which were too fast to be spread. Many such replays now [share a round trip](speculative-replays.md) if slots are idle.
  The script took 150 s on 4 cores before that change, and 179 s after it on a much busier machine, so no gain is shown. Its time depends on chance, and no commit was found that had slowed it.
- **Test:** `CoreBudgetTest`, `SpeculationTest.manyRepetitionsOfAFastReplayRunSideBySide`.
