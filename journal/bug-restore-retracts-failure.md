# restore-retracts-failure: `submit --wait` forgot a case that a restore had lost

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The client had downloaded a confirmed case. The running campaign was restored from an earlier backup, missed the bug, and exited 0.
- **Cause:** The client accepted every report of the same campaign.
- **Fix:** If the first report after an outage has fewer findings, the client ends with its previous report, as `incomplete`.
- **Test:** `SubmitIT.followerKeepsAFindingThatARestoreRetracts`.
