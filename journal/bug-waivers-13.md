# A declared limit did not clear an error reply

**Found by** an independent model tester.

**Symptom.** A correct build refused long values. After `limits` was declared it still exited 1, as it did after a hang once `statement_timeout` was raised.

**Cause.** A sighting counts for its build under an equal `Guarantee`, which had only the level and the model.

**Fix.** It also has the limits, which concern only error replies, and the timeout, which concerns only hangs. Comparing them for every failure would let an edit of either discard a rare anomaly. A retest that gets the recorded error without a failure is `allowed`. The scenario showed a second cause: the control runs with its own campaign's timeout, and its hit was recorded under the new one. Stored builds now run with the tested campaign's limits and timeout.

**What failed.** An independent model tester broke the first version in two ways. Any edit of `limits` let a rare error reply lapse on its own build, and an edit of the timeout
discarded an archived rejection. Now only an absence or an `allowed` retest ends a failure of the tested build, and archived rejections compare only level and model.
The tester also showed that a waived build ran with its own timeout and limits, so that its slow statement covered an added deadlock.

**Test.** The three scenarios about limits in `verdict/src/test/scenarios/retests.txt`, and `BuildsTest`.

**A third model tester broke that repair in three ways.**

- A fix on an earlier build was dropped with the other evidence under the old limits, so a declared limit revived a muting. An absence on an earlier build now stays (`retests.txt`).
- Once the rejecting campaign was archived, its rejection counted although a declared limit allowed the error: the same build exited 0, 0, 0, 1, 1, 1.
  A retest under other limits or another timeout now ends it (`GroupEvidenceTest.declaredLimitStillAllowsAnErrorAfterItsRejectionIsArchived`).
- [Fixed later](bug-lower-timeout-voids-waiver.md): a stored build gets the tested timeout for every type of failure, so after a lower `statement_timeout` a slow control hangs before its anomaly, and the campaign exits with 3.
  The larger timeout would do for all but hangs. A slot opens a stored build before it knows the failure, and triage replays all types on the same instances.
- **Cost.** After an edit of `limits` or a timeout, error replies and hangs are retested.
