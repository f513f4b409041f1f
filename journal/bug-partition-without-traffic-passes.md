# A campaign passed `partition` although no link had a message

**Found by** an independent model tester.

**Symptom.** Nodes that communicate through a Unix socket got about 200 stalls, which held nothing, and exit code 0.

**Cause.** Every stall step counted as an injected fault.

**Fix.** A stall counts only once some link of its instance has had a message. The existing rule for a fault that was never injected then gives exit code 3, and its reason names the links.
No stored field is added, so old reports keep their verdicts.

**Test.** `RunTallyTest`.

**Limit.** Nodes that use TCP for some messages and a Unix socket for others still pass. `doctor` tests for that.

**Cost.** A target whose nodes use none of the links exits with 3.
