# A removed replica restarted in a loop

**Problem.** `MembershipChangeTest.leaderThatWasRemovedUnderLoadCanBeAddedAgain` timed out on a loaded machine. The log of a removed follower
ends with the joint membership, so `MemberRemoval` also failed each restarted server, within milliseconds. The replica was then
down for 2 s at a time, and the leader's attempts to add it again made no progress. Only the first failure was logged. The leadership transfer
before a change exposed this, because it makes every outgoing member a follower.

**Fix.** `MemberRemoval` stops only an open server. A closed one neither votes nor answers clients, so a stop gains nothing.

**Test.** `MembershipChangeTest.removedFollowerRestartsOnlyOnce`, which failed for all of its 60 s before.
