# long-cycle-has-no-case: A late symptom of a race got no case

- **Found by** the [second long night](farm-scale.md#the-long-night), as one finding of 18,412 operations.
- **Symptom.** Four attempts ended as `not-minimal`. One ran for 1,968 s, much of it in native replays of about 10 s on one slot. A shrink on four slots had no gain after 4,200 replays.
- **Cause.** A compaction had dropped a table, and the proof's cycle has two stale reads, which miss two different commits. Each window of the [conversion](background-conversion.md) loses one commit,
  but a hit had to repeat every cited read. 34 of the 2,029 replays of the first attempt did fail, and were all discarded. Eight other anomalies of the same history were converted within 17 s.
- **Wrong guess.** That the length of the cycle, or its 6,400 steps, mattered. Cycles of the same history with five transactions and one stale read convert at once.
- **Fix.** If no window gives the whole failure, the first *partial hit* is used: an anomaly that cites one of the proof's stale reads, which misses the same commit, and whose witnesses agree.
  It is the same evidence as for a finding that has only that read. Three rules keep a second bug from taking the finding's place:
  - The whole history must not repeat any of the stale reads in the sandbox, without a race.
  - No waived build may fail on the hit, because an added bug can have caused the rest of the proof. Such a finding stays pending, as before.
  - A race block keeps its statistical path.
- **Rejected.** Converting another anomaly of the history needs a second search, and the checker reports only a sample of them. A window that loses both commits would serve only this shape.
- **Result.** `isofarm shrink` gives the finding a case in `LsmTree::compact_tables` after 47 s on four cores.
- **Other histories.** Of about 1,900 anomalies in 29 stored long histories, 37 miss two commits. Five of those, from five histories, were reduced in their first attempt, in 48 to 78 s on an overloaded machine. They were not tried without the fix.
  A slice of 359 steps missed in 26 replays at a load average of over 280, and was converted at 120. A `vanished-write`, whose commit has an unknown outcome and so gives no stale read, missed in both first attempts there, with 99 and 172 replays. The farm had reduced it in 49 s.
- **Cost.** No further replay without waived builds, and up to 16 comparisons with them. A replay that fails but is no hit is checked twice. The search still uses its whole time limit before it settles for a partial hit.
- **Tests.** `BackgroundConversionTest.raceThatRepeatsOneOfTwoStaleReadsIsUsed`, and the three tests after it for the rules.
