# A new group without a case was never announced

- **Found by:** An independent model tester.
- **Symptom:** The drain ended before the first case. The campaign exited 1 with `new` groups, and the webhook was not called.
- **Cause:** An announcement needed a case.
- **Fix:** At the end of a campaign, such a group is announced with a pending finding. Its `label` is null, and the link leads to that finding.
  The first version passed its test, but not the tester's script: it asked for the record of a provisional group, which has none.
- **Test:** `WebhookRetryTest.newGroupWithoutACaseIsAnnouncedWhenItsCampaignEnds`.
- **Cost:** A webhook's receiver must accept a null `label`.
