# A build that does not start holds its campaign for minutes

- **Found by:** An independent model tester of the core.
- **Symptom:** After a night with four cases, a build that exits at its start kept a campaign of 10 s running for over 200 s. Without earlier cases it exits with 3 after 13 s.
- **Cause:** `SetupPolicy.startsNowhere` waits for every required retest. Each needs five failed leases, and the worker's backoff grows to 64 s. That computes to about five minutes for each case, until `drain_timeout`.
- **Fix:** The campaign no longer waits for its required jobs once seeds have failed to set up twice on each live worker, and another job has too, with no success between.
  While the target has never run, a worker on which another job has failed to set up gets only seeds, so that this evidence arrives.
- **Rejected:** Skipping the required jobs after any setup failure. Retests are leased first, and their failure can be that of a control build, so a correct build could fail before any seed was tried.
  Failed seeds alone do not suffice either, since a case can start under other settings, and give exit code 1.
- **Measured:** The tester's script exits with 3 after 26 s, and its control without cases after 15 s. Each ran once, on four cores of an overloaded machine.
  After a muted night and such a build, the revert exited with 0, and so did a fix.
- **Cost:** Format 6 gains a count in each setup failure. If a retest fails to set up before the first seed has ended, that worker's retests wait for one of its seeds, or for the first seed of any worker.
  A correct build whose starts fail for the first 8 s now exits with 3, as a campaign without cases already did. A model tester showed that.
- **Open:** with `seeds: 1`, that tester's campaign still ran after 200 s. Retests seem to be held back only while seeds are still issued. No fix was tried.
- **Tests:** `CampaignRulesTest.targetThatStartsNowhereFailsTheCampaignEarlyAlthoughCasesAwaitTheirRetests` and `controlBuildThatStartsNowhereDoesNotFailTheCampaignBesideABrokenWorker`.
