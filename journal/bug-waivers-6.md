# An intermittent bug of the baseline was `introduced`

**Found by** an independent model tester.

**Symptom.** With `--baseline`, a branch exited 1 although both builds lost 5% of the conflicting updates.

**Cause.** `BuildComparator` gave up after about 20 replays. The gate then took the lack of a sighting for a refutation, although nobody had fuzzed the baseline.

**Fix.** A rare failure gets up to 2,048 replays on each build within 60 s, or 15 s if it has never replayed. The lack of a sighting counts only if a campaign has fuzzed the waived build with the same search. Otherwise the exit code is 3.

**Test.** `BuildComparisonTest.rareFailureIsReplayedUntilItIsDecided`, and a scenario in `introduced.txt`.

**Cost.** An undecidable comparison holds a slot up to 60 s longer. A failure that never replays still counts as `introduced` if the accepted build's campaign missed it by chance.
