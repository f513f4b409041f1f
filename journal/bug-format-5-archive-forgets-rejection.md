# A build that was rejected and archived before an upgrade passed after it

- **Found by:** A model's reading of the code. The false pass was not reproduced with the programs of both releases.
- **Symptom:** A retry of such a build could exit with 0 if its retests missed the bug. That needed no deletion of findings.
- **Cause:** Only archives of format 6 [list their rejected groups](bug-operator2-3.md), and a missing list counted as an empty one.
- **Fix:** A missing list is now unknown. When a campaign of the same build and name is submitted, the leader rewrites those archives, and the campaign waits for that for up to a minute.
  The groups of deleted findings come from their records in the archive. Rewriting every archive at the upgrade would read all stored findings, mostly for builds that never return.
  Exit code 3 for an unknown list would hit each short campaign of an unchanged correct build.
- **Tests:** `WaiverEditTest.rejectionInAnArchiveOfFormat5CountsOnARetryOfItsBuild` and `campaignStartsAlthoughAnArchiveOfFormat5IsNeverRewritten`.
- **On the real programs:** After five campaigns on 4024f1f8 with a muted bug, the upgraded `run` stored empty lists for the archived ones, and still exited with 0.
- **Cost:** The first such campaign starts up to 10 s later, which is the archiver's interval, plus the time of the rewriting. While an archive is lost or the disk is full, each waits a minute, and that rejection stays unknown.
  Format 6 now stores an empty list too.
