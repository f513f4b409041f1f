# operator-9: a membership change removes the only holders of blobs

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After a change from three members to one that had been paused, 8 of 8 histories gave 404.

**Cause.** Raft waits only for the log of the new members.

**Fix.** `MembershipChange` makes new uploads need a majority of the old and of the new members, awaits earlier uploads, and
stores every referenced blob on a majority of the new members before the change. It skips only a blob that no running member has.
A change now reads every blob on the leader and on the new members.

**Tests.** `MembershipChangeTest.remainingMemberReceivesEveryBlobFirst`.
