# restore-retracts-failure: `submit --wait` forgot a case that a restore had lost

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The client had downloaded a confirmed case. The running campaign was restored from an earlier backup, missed the bug, and exited 0.
- **Cause:** The client accepted every report of the same campaign.
- **Fix:** If a failing report loses findings and the final one does not fail, that one is `incomplete` and the exit code is 3. This holds for a
  deletion too. A first fix required an outage between the two reports; another model tester showed that a client can miss it (restore-still-retracts).
  A third showed that one deleted finding then blocked a later muting (deletion-blocks-muted-pass), so a loss does not count if the report
  keeps its failure, its cases and its groups.
- **Open:** The client compares the counts of two polls, so it misses a loss that other findings offset between them. A report lists no
  duplicates, so finding ids cannot tell a loss from a reduction; the report would need the time of the restore, which was not added.
  `SubmitIT.reportIsIncompleteIfAMutedFindingOffsetsTheRetractedOne` is expected to fail.
- **Test:** `SubmitIT.reportIsIncompleteIfARestoreRetractsItsFailure` and `deletionThatLeavesTheFailureDoesNotMakeTheReportIncomplete`.
- **Later:** [work-floor.md](work-floor.md) replaced this fix with a stricter rule.
