# restore-retracts-failure: `submit --wait` forgot a case that a restore had lost

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The client had downloaded a confirmed case. The running campaign was restored from an earlier backup, missed the bug, and exited 0.
- **Cause:** The client accepted every report of the same campaign.
- **Fix:** If a failing report loses findings and the final one does not fail, that one is `incomplete` and the exit code is 3. This holds for a
  deletion too. A first fix required an outage between the two reports; another model tester showed that a client can miss it (restore-still-retracts).
- **Test:** `SubmitIT.reportIsIncompleteIfARestoreRetractsItsFailure`.
