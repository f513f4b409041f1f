# operator-20: a replacement that never starts blocks later changes

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `apply-members` printed nothing, and the next one failed with `Reconfiguration is already in progress`.

**Cause.** Ratis checks its staging timeout only when the leader is idle or the new member replies.

**Fix.** The leader first waits 25 s for every new member, and otherwise refuses with its id and address. `GatedLogAppender`
triggers the timeout check after each failed request to a new member.

**Tests.** `MembershipChangeTest.changeUnderLoadEndsIfTheNewMemberIsNotRunning`.
