# A deletion let a rejected build pass after its archiving

- **Found by:** An independent model tester.
- **Symptom:** A campaign was archived, and its findings were then deleted. Its build passed on a retry that missed the bug.
- **Cause:** The deletion rewrote the archive, whose list of rejected groups came from the groups of the new report. That report has the failure only in `build_decisions`.
- **Fix:** While `build_decisions` fails a rule, the new archive keeps that rule's earlier groups. Keeping them always would preserve a provisional group whose findings have been reduced since.
- **Test:** `WaiverEditTest.deletionOfItsFindingsKeepsTheRejectionOfAnArchivedCampaign`.
- **Cost:** None. The archive keeps a list that it had before.
