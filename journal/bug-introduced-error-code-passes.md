# introduced-error-code-passes: an error code that the baseline never sent was not introduced

- **Found by:** an independent model tester of the clients.
- **Symptom:** The baseline answered a case with `failed (4100)`, and the tested build with `failed (5200)`. `--fail-on introduced` exited 0.
- **Cause and fix:** Those of [shrink-swaps-error-code](bug-shrink-swaps-error-code.md).
- **Test:** `VaryingErrorTextTest.baselineWithAnotherConstantCodeDoesNotHaveTheFailure`.
