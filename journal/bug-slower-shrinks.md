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

## The second script, traced

A trace of each replay, on four cores, showed where a run of 250 s went.

| phase | time | why |
| --- | ---: | --- |
| first attempts | 30 s | A reused process rejects a long schedule that fails only at times. |
| second attempts | 110 s | Each round of passes took about 230 fresh replays, at 12 for each rejection, and gained an operation or two. Two of four reductions ended without a result after 1,300 replays, presumably by their budget. |
| publication | 105 s | A few fresh misses made it distrust the reused process; a rate of 0.3 misses three replays in a third of the tries. It then reduced the finding again on fresh instances. |

- **Fix:** a reduce job ends once a round takes less than a tenth from a long intermittent schedule, and leaves the rest to the publication. A long candidate gets 14 fresh replays instead of 3.
- **Result:** 170 s, with a case of the same 189 operations. The first successful second attempt on fresh instances took 40 s instead of 110, and the publication about 95 s. That is one run of each version, and both depend on chance.
- **Left:** the publication's 9,000 replays, of which the claim of 1-minimality needs 25 for each of 190 removals.
- **Test:** `PublicationProgressTest.fewFreshMissesOfALongScheduleDoNotRepeatItsReduction`. The end at small gains has no test of its own.

## Cost

A retry or a label can wait until the last 2 minutes of fuzzing.
