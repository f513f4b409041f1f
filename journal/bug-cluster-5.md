# One worker used both attempts at a comparison

**Found by** an independent model tester.

**Symptom.** One of two workers had no space for the accepted build, and a build with only the accepted bug exited 3.

**Cause.** The worker returned its own failure as the comparison's result, and the one repetition could go to it again.

**Fix.** The leader records a comparison or a retest without any run only if no other worker is left to try it. Otherwise it logs a failure that counts as no attempt, and placement avoids the workers that have failed the job. At most five workers are replaced, so a stored build that starts nowhere does not tour a large farm.

**Test.** `WaiverEditTest.comparisonThatOneWorkerCannotRunGoesToAnother`.

**Cost.** A stored build that starts nowhere gets up to 12 starts for a comparison instead of 2.
