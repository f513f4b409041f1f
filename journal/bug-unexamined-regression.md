# A rare added bug passed in the flood of an old one

- **Found by:** a model that ran the yardstick
- **Symptom:** One bug was added to four old ones on each of `lsm`, `sharded` and `locking`, with 45 s of fuzzing on four cores of
  an overloaded machine, once. The first two were `introduced`. `locking-forward-undo` left every group `still-failing` and not
  introduced.
- **Cause:** Triage examined 672 of 2,813 sightings, and the yardstick found the bug in none of the slices that it replayed. In a
  separate sample of fuzzing, 1 of 200 sightings showed it. So it was probably sighted, and then never compared with the baseline.
- **Fix:** One replay of a whole run on the baseline tells which of its proofs recur (`RunComparison`). The other sightings are
  examined first, also for a short time after fuzzing. They are only candidates, so the evidence for `introduced` is unchanged. Cost: with a
  changed build, triage examines fewer sightings of old bugs, and a drain can take up to 30 s longer.
  Exit code 3 for any unexamined sighting was rejected: every changed build with a common intermittent bug would get it.
  A model reviewer found that a hanging or slow baseline made such replays take the time of triage, so they have a timeout.
- **Measured:** Nine bugs, each added to four old ones, with `run --baseline`, 45 s of fuzzing and four cores of an overloaded machine, once,
  before that timeout. Six gave exit code 1 both before and after. `locking-escalation-drops-locks` went from 0 to 3, in three runs: its
  reduction outlasts a drain of two minutes. `rehash-drops-sharers` stayed 0, probably because `early-lock-release` covers it.
  `locking-late-downgrade` stayed 3. Of about 3,500 sightings of deterministic old bugs, 20 stayed unmatched in one run.
- **Intermittent old bugs:** They leave a third to a half of their sightings unmatched, and a slow baseline leaves all. Unmatched sightings are
  therefore ranked by their novelty among those that recurred on the baseline, in a run or as a slice. A batch of slices is also always
  compared; its slicing could use up the time. With `bounded-chain-walk` added to `coin-toss`, in process and with 600 or more sightings,
  the regression came after 28 to 59 screenings instead of 95 to 323 (six samples). Without replays of whole runs, it came after 61 to 217
  instead of 221 to 619 (four samples).
- **Limit:** Only a replay tells apart sightings with equal features, and fuzzing can give more of them than triage has time to replay.
  Fuzzing [now waits](triage-by-cost.md) for those that are cheap to replay (`SightingExaminerTest.rareRegressionIsOfferedInAFloodOfUnmatchedSightingsWithItsFeatures`).
- **Test:** `SightingExaminerTest.rareRegressionIsOfferedAlthoughAFloodExceedsTheTimeOfTriage`,
  `sightingsThatRecurOnTheBaselineAreScreenedAfterTheRegression`, `rareRegressionIsOfferedInTheFloodOfAnIntermittentBug`,
  `sightingsThatResembleThoseOfAnIntermittentOldBugAreScreenedLast`, `GracePeriodTest`

## Why the rest was first taken for a limit

The first idea below was built later, once the sightings of old bugs had less time.

The test has 601 sightings with equal features, none of which a replay of its run can match, and time to screen 100. No order finds the one with a probability above a sixth.
Only the rate of screening counts, and more sightings than that are the same as less fuzzing. Three further ideas therefore gain little:

- Stopping fuzzing until the queue is empty. Comparisons already get 60% of all time, so this gains a factor of 1.7 at most, and takes the time from rare bugs with new features.
- Screening for the whole drain. That is a longer campaign under another name.
- Exit code 3 while sightings are unexamined. It was rejected above, and the count says nothing about the build.

The gate retains the accepted build, so each later night is another chance.
