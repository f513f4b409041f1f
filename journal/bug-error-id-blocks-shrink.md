# error-id-blocks-shrink: an error with a row id or a connection id got no case

- **Found by:** an independent model tester of the fix of [shrink-swaps-error-code](bug-shrink-swaps-error-code.md).
- **Symptom:** A bug of 4 operations that replied `read failed (N)` stayed at 34.
- **Cause:** The test for an id committed one key in one session. Any other number counted as a code, which most removals then changed.
- **Fix:** That test inserts distinct rows and opens connections. A number that takes over three values during a reduction is masked too, and
  the reduction continues.
- **Test:** `VaryingErrorTextTest.errorWhoseNumberChangesOnlyWithRemovalsIsReducedAtOnce`.
- **Cost:** Four true codes of one form in one reduction count as one error, as they do in one run.
