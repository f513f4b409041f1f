# A failure that only a snapshot has left a real finding without a case

**Found by** `SnapshotIT`, which was then changed so that it no longer met the bug. It has its first form again, and the later form is a test of its own.

**Symptom.** The server returns garbage at its third read, and at its first on a restored snapshot. In one of three campaigns the finding stayed `not-minimal`, after publications of 19 and 198 s.

**Cause.** The reduction reached the snapshot's failure of one operation, and the publication stored it as a checkpoint before its label refuted it. A checkpoint is never replaced by a larger schedule.
Each later attempt found the real case, saw that the checkpoint was one of its removals, went back to the checkpoint, and gave up at its label.

**Fix.** `SnapshotGuard` replays each sandboxed checkpoint on a real start before it is stored. If two real starts pass and a snapshot fails, the job starts again from the finding, with real starts only.
A stored sandboxed checkpoint that no longer fails does not displace a case. Three of three campaigns then published the real case at the first attempt, in 62 to 80 s on one busy slot.

| option | judgement |
| --- | --- |
| Let the coordinator withdraw a refuted checkpoint | The best schedule would grow, which P5 forbids. |
| Confirm only the result of the reduction | The publication's removals reach the same failure. |
| Treat every miss on a real start as the snapshot's fault | An inexact recording misses too, and its job would lose its snapshots for nothing. |
| Confirm each checkpoint | Chosen. |

**Cost.** One real start for each checkpoint, beside the ten of a label. The optional checkpoints of a first reduction are skipped while their checks would exceed a fifth of its time.

**Tests.** `SeededShrinkTest.failureThatOnlyASnapshotHasBecomesNoCheckpointAndBlocksNoCase`, and `SnapshotIT.realFailureDoesNotAdmitOneOfItsKindThatOnlyASnapshotHas`.
