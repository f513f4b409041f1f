# record-14 (open): a replica on a disk from before a growth leads alone

- **Found by:** an independent model tester of the core.
- **Symptom:** After a growth from one to three replicas, r1 on its old disk with paused peers acknowledged a finding that was then lost.
- **Cause:** By reading: `RecoveryGate` trusts the rolled-back membership.
- **Fix:** None yet.
- **Test:** `OpenBugsIT.grownClusterSplits`.
