# A quarantined state opened as an empty cluster

**Found by** an independent model tester.

**Symptom.** The state of r4 was started as r3, beside two empty replicas. `force-cold-start` exited 0, and the cluster had no data.

**Cause.** The newest log decides the members. Its holder was not one of them, so the two empty replicas were a majority and its log was ignored.

**Fix.** A forced gate stays closed while a running replica outside the membership has a newer log than every member, and names the ids to use. My first version did only that, and the command still exited 0 for a cluster that never opened. It now refuses before it forces anything.

**Test.** `RecoveryGateTest.forcedColdStartDoesNotDiscardTheNewestLogOfARunningReplicaWithAnotherId`.

**Cost.** A forced cold start can now be refused, and the operator must repeat it with the named ids.
