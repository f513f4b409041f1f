# A group lapsed through fuzzing that could not reach its bug (nights-9)

- Found by: an independent model tester of sequences of nights.
- Symptom: a bug of `SCAN` lapsed in a night with `disabled_features: [scan]`, which exited 0.
- Cause: the count of later commits compared only `faults`.
- Fix: `SearchCoverage` also compares the model, isolation, nodes, limits, settings and search options. Nights in which a retest failed do not count either. Cost: after a lasting restriction of the search, an undecidable group gives exit code 3 until it is muted or deleted.
- Test: `GroupEvidenceTest.lapseCountsRunsAndOnlyFuzzingThatCanReachTheBug`.
