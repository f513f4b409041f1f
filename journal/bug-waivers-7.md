# A fix that removed the trigger gave exit code 3 on every night

**Found by** an independent model tester.

**Symptom.** The fix removed a pause point, refused long values under a declared limit, or refused a level. Each retest ended with "0 of 20 runs executed the trigger".

**Cause.** Only a changed pause point counted as undecidable, which lapses once fuzzing has had its chance. Every other unexecuted trigger was `UNUSABLE`, which never does.

**Fix.** The rule is reversed: a trigger that the build does not execute is undecidable, and so is a serial run whose only failing transactions are refused. It stays unusable if the host lacks ptrace, or if the build misses commits or aborts a transaction without concurrency. An error that nothing excuses is a failure before either applies.

**Test.** `RetestTest.buildThatRefusesTheTriggerIsLeftToFuzzing`, and `buildThatAbortsEveryCommitIsNotLeftToFuzzing` for the other side. `AbsenceTest.buildWithoutPausePointsDoesNotExecuteTheTrigger` required that such a retest is not undecidable, which was the bug; it still requires that it is inconclusive.

**Cost.** Such a case lapses without a replay that shows its fix.
