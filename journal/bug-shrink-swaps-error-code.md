# shrink-swaps-error-code: a case of one error code showed only another

- **Found by:** an independent model tester of the clients.
- **Symptom:** A finding of `failed (5200)` shrank to a schedule that gave only `failed (4100)`, and was labeled with 20 of 20 hits. `replay` then
  exited 0 on a build that still had 5200.
- **Cause:** Such a number can be a transaction's id, so `VaryingErrorText.applyWildcards` equated all of them.
- **Fix:** They must be equal, unless the stored failure has `?` there. A reduction first replays its schedule after 13 and after 26 further
  commits, and masks the number only if it differs each time.
- **Test:** `VaryingErrorTextTest`: `removalWithAnotherConstantCodeKeepsTheErrorOfTheFinding`, and for ids
  `errorWhoseIdChangesAfterTheRecordingGetsACase` and `errorWhoseIdGrowsOnAReusedProcessIsReducedWithoutAStart`.
- **Cost:** One or two replays of the history for each reduction of such an error.
