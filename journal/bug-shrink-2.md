# shrink-2: a resumed `shrink` loses the bug of its finding

**Found by.** An independent model tester of the shrinker.

**Symptom.** A removal showed another bug, and the command was killed after that checkpoint. The resumed command wrote no
`retained/ID.json`, so `retest` passed a build with the original bug.

**Cause.** The checkpoint became the reduced finding, and the other bug was compared with itself.

**Fix.** The reduced finding is stored as `pending/ID.reduced`, and the checkpoint only starts the publication. Without that
file, a checkpoint with another anomaly name does not replace the finding.

**Tests.** The resumed forms of `ClaimsTest.removalWithAnotherAnomalyTypeBecomesTheCaseAndTheLargerScheduleIsRetained`.
