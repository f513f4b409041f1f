# A new submission joined a campaign that could not pass

- **Found by:** Two independent model testers, as admin-11 and cluster-9.
- **Symptom:** After a restore, the manual says to submit again. That attached to the restored campaign, and a correct build exited 3. A submission
  also attached despite another `--priority` or `deadline`, and the admin token attached to a campaign of the submit token.
- **Cause:** `submit` compared only the target, the search and the duration.
- **Fix:** It also compares the priority, the deadline and `drain_timeout`, skips restored campaigns, and lists only those of its own token.
- **Test:** `SubmitIT.submissionJoinsOnlyAnEqualCampaignOfItsTokenThatCanPass`.
- **Cost:** None.
