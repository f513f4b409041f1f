# failed-variant-holds-drain: a drain waited for a further variant whose publication always failed

- **Found by:** a model that read the code.
- **Symptom:** In the state machine, a campaign whose cause had a case drained for a third of its fuzzing time, with no job running.
- **Cause:** Since [known-25](bug-known-25.md), a failed publication stays in the backlog. `PhasePolicy.awaitsFurtherCases` took it for a first attempt.
- **Fix:** A publication with five errors no longer counts there.
- **Test:** `SchedulingTest.drainDoesNotWaitForAFailedPublicationOfAFurtherVariant`.
