# core-1: a relative data directory breaks snapshot transfers

**Found by.** An independent model tester of the core.

**Symptom.** A replica that needed the leader's snapshot stayed closed with `The dir is not an ancestor of the full path`.

**Cause.** Ratis computes the name of a file that it sends only from an absolute path.

**Fix.** `DataDirectory` keeps the absolute path.

**Tests.** `RecoveryTest.replicaWithARelativeDataDirectoryReceivesASnapshot`.
