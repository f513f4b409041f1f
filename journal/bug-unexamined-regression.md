# A rare added bug can pass in the flood of an old one (open)

- **Found by:** a model that ran the yardstick
- **Symptom:** One bug was added to four old ones on each of `lsm`, `sharded` and `locking`, with 45 s of fuzzing on four cores of
  an overloaded machine, once. The first two were `introduced`. `locking-forward-undo` left every group `still-failing` and not
  introduced.
- **Cause:** Triage examined 672 of 2,813 sightings, and the yardstick found the bug in none of the slices that it replayed. In a
  separate sample of fuzzing, 1 of 200 sightings showed it. So it was probably sighted, and then never compared with the baseline.
- **Fix:** None. Sightings that did pass on the baseline are now stored at once (bug-dropped-regression.md), which does not reach
  this case. Exit code 3 for any unexamined sighting was rejected: every changed build with a common old bug would get it.
  Examining all of them would stall fuzzing, and miss the bugs that need long runs.
- **Test:** `SightingExaminerTest.rareRegressionIsOfferedAlthoughAFloodExceedsTheTimeOfTriage`, expected to fail
