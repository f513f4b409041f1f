# An archived provisional group rejected a muted build for ever

- **Found by:** An independent model tester.
- **Symptom:** A campaign was archived with unreduced findings. Its build was tested again, and its bug was muted. That build still exited 1, for a provisional group that no longer existed.
- **Cause:** The archive lists the ids of the rejected groups, but a retest had moved those findings into the group of their reproductions.
- **Fix:** A provisional id stands for the present groups of that campaign's unreduced findings. If none of them is still in memory, the rejection stays. Letting any muted group
  of the same type end it was rejected, because no replay would connect the two.
- **Test:** `WaiverEditTest.archivedRejectionOfAnUnreducedFindingFollowsItIntoAMutedGroup`.
- **Cost:** A lookup of the campaign's unreduced findings in each evaluation of an archived rejection. It was not timed.
