# eight-starts: a short campaign tried only eight sandboxed starts

- **Found by:** An independent model tester.
- **Symptom:** A bug that one start in ten has passed a short sandboxed campaign with a probability of 43%.
- **Cause:** Runs draw from eight starts for each 512 seeds, so that they share snapshots.
- **Fix:** Every fourth sandboxed run gets one of the other 56 starts, until the campaign has tried each. The choice is the run's parameter `start_offset`, so `fuzz --parameters` repeats the run.
  100 runs now have 33 starts, which miss that bug with a probability of 3%, and 224 runs have all 64.
- **Test:** `SearchGuideTest.sandboxedRunsTryEachStartOnce`. It replaces `StartCrashTest.shortCampaignHasMoreThanEightSandboxedStarts`, which asked for more than 8 starts in 100 runs.
- **A changed test:** `SnapshotIT.failureThatOnlyASnapshotHasIsNoFinding` needs two runs that restore a snapshot. Seeds 6, 8, 9 and 12 of its twelve did, and three of those have lost their shared start or its first use.
  It now has 16 seeds, and the same assertions.
- **Cost:** At most 56 real starts for each campaign and leader, without a snapshot, however long the night. Format 6 gains an optional field.

| option | judgement |
| --- | --- |
| One seed in eight draws from all 64 | 18 starts in 100 runs, and a tenth of the runs of a long night would pay a real start. Computed, not built. |
| Each worker tries each start once | The seed and the parameters would not fix the run, and the cost would grow with the workers. |
| The first 64 runs each get their own | A start of 5 s would take more than a campaign of one minute on four cores has. |

A campaign of under 20 sandboxed runs still has few starts, as it would have natively.
