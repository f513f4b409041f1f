# A campaign passed although most of its workers were disconnected

- Found by: an independent model tester of the clients, and one of the core.
- Symptom: three of four workers spooled findings until the end, and the campaign exited 0. So did one whose workers had been silent for an hour.
- Cause: `PhasePolicy` counted only unfinished seeds, which one connected slot completes. A lost worker's record was removed after an hour.
- Fix: `LostWorkers` compares the workers that were lost and not replaced with the connected ones, and the records stay until the campaign ends. Comparing slots failed a correct build after a restart, since an idle worker has few. A campaign that cannot pass anyway still finishes. Cost: killing most workers gives exit code 3, since they look disconnected. Stop them with SIGTERM, or replace them.
- Test: `CampaignRulesTest.campaignFailsIfMostWorkersStayDisconnectedAlthoughTheirSeedsWereReassigned`.
- **Later:** [work-floor.md](work-floor.md) replaced this fix with a stricter rule.
