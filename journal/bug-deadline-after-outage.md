# deadline-after-outage: a worker that is silent since an outage counts as connected

- **Found by:** an independent model tester of the core.
- **Symptom:** An outage of the replicas and the only worker ended, for the replicas, 6 s before the deadline. The campaign exited 0 with 31
  findings in the spool.
- **Cause:** The silence of a worker was measured in cluster time, which stands still without a leader.
- **Fix:** A worker is connected only if it was heard since the start of the term, and since the wall clock last gained 5 s on the cluster
  time (`OutageDetector`). Cost: a campaign exits 3 if an outage lasts until its deadline, and most of its fuzzing workers have not
  reconnected.
- **Test:** `CampaignRulesTest.workerThatIsSilentSinceAnOutageIsDisconnected`, `OutageDetectorTest`.
