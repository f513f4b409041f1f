# A declared limit did not clear an error reply

**Found by** an independent model tester.

**Symptom.** A correct build refused long values. After `limits` was declared it still exited 1, as it did after a hang once `statement_timeout` was raised.

**Cause.** A sighting counts for its build under an equal `Guarantee`, which had only the level and the model.

**Fix.** It also has the limits, which concern only error replies, and the timeout, which concerns only hangs. Comparing them for every failure would let an edit of either discard a rare anomaly. A retest that gets the recorded error without a failure is `allowed`. The scenario showed a second cause: the control runs with its own campaign's timeout, and its hit was recorded under the new one. Stored builds now run with the tested campaign's limits and timeout.

**What failed.** An independent model tester broke the first version in two ways. Any edit of `limits` let a rare error reply lapse on its own build, and an edit of the timeout
discarded an archived rejection. Now only an absence or an `allowed` retest ends a failure of the tested build, and archived rejections compare only level and model.
The tester also showed that a waived build ran with its own timeout and limits, so that its slow statement covered an added deadlock.

**Test.** The three scenarios about limits in `verdict/src/test/scenarios/retests.txt`, and `BuildsTest`.
