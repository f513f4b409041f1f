# `last_good_build` named a build on which the group's case fails (nights-20)

- Found by: an independent model tester of sequences of nights.
- Symptom: after a partial fix, the `regressed` group named that fix as its last good build.
- Cause: the range ignored baseline results, and a case was not replayed on earlier builds if an absent case had its cause key.
- Fix: only a reproduced retest replaces those replays, and `RangeEvidence` puts the last good build before every build that failed. Cost: one more replay job for such a case.
- Test: `GroupEvidenceTest.buildOnWhichANewCaseFailsIsNotTheLastGoodOne`.
