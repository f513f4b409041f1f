# A worker with a full disk retested without the control

**Found by** an independent model tester.

**Symptom.** The build that fixed the only bug exited 3, although another worker could have run the control.

**Cause.** A retest whose control did not open went on without it, and that result was final.

**Fix.** The result names that problem, and the coordinator gives the job to an untried worker, as for a comparison. The last worker's result is recorded, so a control that opens nowhere changes nothing.

**Test.** `WaiverEditTest.retestWhoseControlOneWorkerCannotOpenGoesToAnother`.

**Cost.** A retest whose control opens nowhere is tried once on each worker, which can lengthen the drain. It was not timed.
