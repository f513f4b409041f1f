# tests-2, tests-3: two checks of `NightOracle` are wrong

- **Found by:** an independent model tester of the test suite on loaded machines.
- **Symptom:** `NightSequenceIT` failed in 5 of 18 sequences under load, although the product was right.
- **Cause:** The oracle expected `fixed` in a second correct night, where a case gets no control and is `absent`. It also took a night whose
  only sightings were lost at its timeout for a verdict.
- **Fix:** The expected verdict follows from the sequence: `fixed` after a complete night with the bug, `absent` after a complete correct
  night, and either only if a night in between may not have retested the case. Reading it from the report's `control_replays` would let the
  product choose its own expectation. A night with few statements, exit code 3 and only lost sightings is repeated with more time.
- **Test:** `NightSequenceIT`.
- **Later:** `NightLog` predicts one verdict for each case. It reads an earlier report only to learn whether a night with a bug finished that retest.
