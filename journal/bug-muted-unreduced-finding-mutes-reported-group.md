# A muted unreduced finding muted a group that the user had left out

- **Found by:** An independent model tester.
- **Symptom:** A night reported a group and some unreduced findings. The user muted only the latter. The next night reduced one of them to the group's cause, muted the group, and exited with 0.
- **Cause:** A muted unreduced finding stands for the cause of its successor. Other forms of a race and outdated keys were checked against the groups that the muted campaign reported, but this cause was not.
- **Fix:** It has the same check. The group keeps failing until it is muted itself.
- **What failed:** The gate's simulation rejected the first version. It took a case for reported although only a retry of the same build had retested it. Only the evidence up to the muted campaign counts now.
- **Test:** `WaiverEditTest.mutedUnreducedFindingDoesNotMuteAGroupThatItsCampaignReported`.
- **Cost:** Such a group needs its own muting.
