# core-18: `max_instances` was exceeded between campaigns

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** A second worker started an instance while the first one's idle instance still ran.
- **Cause.** A campaign's end released its slots.
- **Fix.** Heartbeats list the slots with instances, which count until they have stopped them.
- **Test.** `PlacementTest.idleInstanceOfAnEndedCampaignCountsTowardMaxInstances`.
