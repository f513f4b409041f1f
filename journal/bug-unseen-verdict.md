# A campaign whose verdict nobody received counted as a report

- Found by: an independent model tester of the operator's tools.
- Symptom: an outage spanned a night's deadline, so `submit --wait` exited 3 without a group. The campaign then finished with the added bug, and later nights exited 0 with `--fail-on new,regressed`.
- Cause: the state `finished` counted as a delivered verdict, although the client had given up or was killed.
- Fix: `submit --wait` marks its submission as `awaited`, and acknowledges the verdict after printing it. Until then the campaign is neither a report nor a baseline. A late acknowledgement leaves the verdicts of ended campaigns as they were. A rule on late deadlines was rejected, because it misses a killed client.
- Cost: a new route, command and stored field. A lost acknowledgement, or `--attach` with only the read token, makes the groups `new` once more. A queued campaign can start 15 s later.
- Test: `DeliveredVerdictTest.awaitedCampaignIsAReportOnlyOnceItsVerdictIsAcknowledged` and the test after it, `NightlyIT.campaignWhoseClientWasKilledIsNoReport`.
