# Correct histories reached the step limit of `check`

- **Found by:** an independent model tester of the fix of known-15.
- **Symptom:** Exit code 3 for 2 of about 310 correct histories: one without times under `repeatable-read`, and one with deletes and stale snapshots.
- **Cause:** The search took the shortest repair, which often inverted two writers where a snapshot was old. Without times and session edges, it
  starts far from an execution.
- **Fix:** Such an inversion costs eight times as much. At the step limit, `CaseAnalysis` tries session order, and then equal costs. Restarts were tried,
  and made most long histories reach the limit.
- **Test:** `SearchBoundTest.serialHistoryWithoutTimesPassesUnderRepeatableRead`.
- **Cost:** up to four step limits before exit code 3. Thousands of transactions on few keys, with deletes and without session order, still get it, as before known-15.
- **Second cause:** snapshot isolation with stale snapshots, deletes, scans and 30% unknown commits. Eight short searches (inversion costs of 1, 8, 64 and
  4,096, with unobserved unknown deletes first at their recorded time and then last) solved one of the two known histories of 150 transactions, and 3 of 12 new
  ones of 400. That was too little to keep.
- **Second fix:** `CommitOrderGuess` searches forward in the order of the commits' replies, lets each snapshot be any earlier state, and branches only on the unknown
  commits that no read identifies. Its result is only the start of the usual search, so it needs no trust. Both known histories and 12 of 12 new ones pass.
  `StaleSnapshotTest` failed for all three of its seeds before.
- **Limit:** the guess fails if commits took effect in another order than their replies. The problem is NP-complete, so some valid histories will always reach a limit.
