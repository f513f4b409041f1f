# The webhook missed a group whose finding arrived after a cancellation

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A cancelled campaign's report had two new provisional groups, and the webhook was told of one.
- **Cause:** An ended campaign announced its groups once, with its verdict. Workers upload their findings for some seconds after a cancellation, which no finding reopens. The same held after a deadline.
- **Fix:** The tick announces again when the last finding of an ended campaign has changed, unless that finding reopens the campaign, which then announces it with a case.
  Repeating this until nothing is left was rejected: a finding that follows its successor into another group is announced under its own id, so the command would recur at every tick.
- **Test:** `WebhookRetryTest.findingThatArrivesAfterACancellationIsAnnouncedOnce`, and `findingThatReopensItsCampaignIsAnnouncedOnlyWithItsCase` for the other side.
- **Cost:** One evaluation of the gate for each tick with a late finding, and one for each such campaign after a change of the leader. A finding for an archived campaign is announced only by a later campaign that reproduces it.
