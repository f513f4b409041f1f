# A long queue of one name blocked the leader

- **Found by:** A measurement of [the cost of the fixes](speed-of-the-bug-fixes.md#the-list-of-campaigns).
- **Symptom:** With 2,400 cancelled campaigns of one name, `status` took 26 s, and workers waited. A queue that nobody cancelled slowed every submission.
- **Cause:** A gate reads every campaign of its name. The list evaluated one for each campaign that is not archived, and the tick one for each queued campaign. A submission or a verdict discards them all.
  Campaigns that never start can end far faster than the one verdict of each tick, which precedes their archiving. One that starts waits for those verdicts.
- **Fix:** A campaign that has not started has no unfinished tasks, and the tick skips a queued one. Storing the count with the verdict was rejected, because the slow campaigns have no verdict yet.
  Skipping only names without findings would not help a real one.
- **Test:** `UnstartedCampaignTest`. Its last test shows what remains: hundreds of campaigns of one name that run at once still need a gate each. That was not measured.
- **Cost:** `unfinished_task_count` of such a campaign no longer counts its future retests.

One replica without workers, on a busy machine:

| | before | after |
| --- | --- | --- |
| three lists of 1,200 cancelled campaigns, in two alternating runs, s | 16.8, 13.8 and a 503; 8.1, 12.5, 12.7 | 0.19, 0.24, 0.12; 0.16, 0.07, 0.13 |
| three lists of 2,400, one run, s | | 0.43, 0.19, 0.18 |
| the submission of 600 queued campaigns, one run each and not alternating, s | 156 | 24 |
