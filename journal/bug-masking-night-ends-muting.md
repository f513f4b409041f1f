# A rejected build that masked a muted bug made its revert fail

- **Found by** an independent model tester, with two scripts. In both, a bad commit fails the statement of a muted error in another way, and is reverted.
- **Symptoms.** After another error, the revert exited with 1: "a build tested since the waiver has passed it". After a frequent crash, it exited with 3 for a night.

**The ended muting.** The case gave another failure on the bad build, so fuzzing decided. That sighted the muted fingerprint nowhere, since the new error took its place, and a frequent bug lapses within a fraction of a night.
For the end of a waiver, a campaign's fuzzing now does not count if the case fails there in another way, and a fingerprint that the case's own campaign lacked has at least half the case's rate.

| option | why not |
| --- | --- |
| Never end a waiver after another failure. | A fixed case that meets a second old bug would keep its muting, and the bug could return unnoticed. |
| Require only a new fingerprint. | Known bugs give new rare fingerprints on every night. |
| Apply the rule to every lapse. | An unwaived case would then give exit code 3 for as long as the masking bug is muted. |

**The slow lapse.** The retest of the muted case stored the crash under the fingerprint `retest crash`, which no run sights. That finding counted as seen by one run, and needed three nights.
It now also lapses at the rate of the rarest fingerprint that its cause had in that campaign.

- **Result.** Both scripts pass, in one run each.
- **Cost.** A build that fixes a muted bug and adds a frequent one to its cases no longer ends the muting. The first build whose retest passes does.
- **Test:** `MaskingNightTest`.
