# restarted-survivor: a restarted worker counted as the replacement of a lost one

- **Found by:** independent model testers of the core and of the operator's tools.
- **Symptom:** Two of three workers were lost with spooled findings. The third was restarted with SIGTERM, and the campaign exited 0. Conversely,
  a correct build exited 3 after two of five workers were lost and two others stopped.
- **Cause:** A worker that stops in order left no record, so its successor looked like an added worker.
- **Fix:** An active campaign records when such workers joined and stopped. Only the net addition after a loss replaces lost workers.
- **Cost:** Two numbers of state for each stopped worker, until the campaign is archived.
- **Test:** `CampaignRulesTest.restartedSurvivorDoesNotReplaceALostWorker` and `workersThatDeregisterAfterALossDoNotMakeItAMajority`.
