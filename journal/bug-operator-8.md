# operator-8: a forced cold start skips a replica that loads its log

**Found by.** An independent model tester of the operator's tools.

**Symptom.** Two empty replicas elected a leader while the only one with data was starting.

**Cause.** A reply without a report counted as no reply.

**Fix.** A forced gate polls every member again, and never skips one that has replied since the command. The command refuses if a
replica's API answers but a peer cannot reach it. A replica that can never load its log now has to be stopped before the command.

**Tests.** `ForcedColdStartTest`, `RecoveryGateTest.forcedColdStartSkipsAMemberThatHasRepliedOnlyIfForcedAgain`,
`AdministrationIT.forcedColdStartIsRefusedWhileARunningReplicaIsUnreachableForItsPeer`.
