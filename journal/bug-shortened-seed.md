# A shortened run counted as one of the required seeds

- **Symptom:** In a campaign with `seeds`, a reduction or the replays of a first case ended the campaign's own runs. With an accepted bug, the
  campaign could then pass on a fraction of its statements. The drain before a `deadline` did the same to the last runs.
- **Cause:** Only the jobs of other campaigns spared such runs, and every result counted as a completed seed.
- **Fix:** Such a run is never a candidate for preemption, so a job waits for the next free slot. A result that arrives in the drain does not count towards
  `seeds`, which gives exit code 3. Repeating a preempted seed was rejected: the leader does not log its preemptions, and a busy farm could end the same seed again and again.
- **Left:** A flood of sightings still ends a run, at a count that its seed fixes.
- **Test:** `SchedulingTest.firstFindingWaitsForTheEndOfARunThatCountsAsOneOfTheRequiredSeeds`, `WorkPolicyTest.requiredSeedWhoseRunTheDeadlineEndsIsNotCompleted`
