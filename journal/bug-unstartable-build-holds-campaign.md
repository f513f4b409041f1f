# A build that does not start holds its campaign for minutes

- **Found by:** An independent model tester of the core.
- **Symptom:** After a night with four cases, a build that exits at its start kept a campaign of 10 s running for over 200 s. Without earlier cases it exits with 3 after 13 s.
- **Cause:** `SetupPolicy.startsNowhere` waits for every required retest. Each needs five failed leases, and the worker's backoff grows to 64 s. That computes to about five minutes for each case, until `drain_timeout`.
- **Fix:** **Open; nothing was built.** Ending the campaign without its retests is unsafe: they are leased first, and a retest's setup failure can be that of its control build, so a correct build could fail before any seed was tried.
  A fix should lease a seed to a worker whose last setup failed, and end the campaign once seeds have failed on every worker.
- **Test:** `CampaignRulesTest.targetThatStartsNowhereFailsTheCampaignEarlyAlthoughCasesAwaitTheirRetests`, which is expected to fail.
