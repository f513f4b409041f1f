# core-27: a campaign whose workers are disconnected at its deadline passes

- **Found by:** an independent model tester of the core.
- **Symptom:** The only worker lost the coordinator 20 s before the deadline and spooled 11 findings. The campaign exited 0.
- **Cause:** The deadline ended the campaign whatever its workers held, and 20% of the seeds may be abandoned.
- **Fix:** The campaign fails, with exit code 3, if more of its seeds lack a connected worker than slots are connected. For a minority no
  fix exists: a disconnected worker looks like a dead one, which must not fail a night. Its findings are `new` on the next night.
  Until the deadline, the coordinator receives the same messages from a worker that died without a finding as from one that was cut
  off and then found one. Any rule thus gives both the same exit code, and waiting only moves the deadline. They differ if the last
  heartbeat announced a sighting; a campaign without another sighting then fails too.
- **Test:** `CampaignRulesTest.deadlineFailsACampaignWhoseWorkersAreDisconnected`, `silentWorkerThatReportedASpooledFindingFailsTheCampaign`
  and `campaignThatFailedForDisconnectedWorkersReportsTheirLateFindings`.
- **Later:** [work-floor.md](work-floor.md) replaced this fix with a stricter rule. A pass now rests only on seeds that have a result. What remains is a finding of a seed that a disconnected
  worker drew itself. The argument above applies to it, and without such seeds it would not exist at all, so the verdict is never worse for them.
  `LostWorkersTest.campaignDoesNotPassWhileADisconnectedWorkerHoldsAFinding` shows it, and is expected to fail: a program that passed it would fail every night that loses a worker.
  `findingOfAReconnectedWorkerRejectsABuildThatHadPassed` shows that the finding counts once it arrives.
