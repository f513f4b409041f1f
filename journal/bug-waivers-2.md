# A split group stayed muted

**Found by** an independent model tester.

**Symptom.** After `group split` of a muted group, the new group was muted and the next campaign exited 0.

**Cause.** The waiver still listed the moved cases, and so their new key.

**Fix.** A split withdraws the moved findings and their unreduced predecessors from every muting. A member with the same cause that stays takes their place, or the source would lose its muting. A split-off group also returned under the muting when it was merged into a third group, because it lost the suffix of its keys; it now keeps one. A group that an earlier release has split stays muted until `group unmute`.

**Test.** `WaiverEditTest.splitOfAMutedGroupMutesOnlyTheRemainder`, `GroupEditSimulationTest`.

**Cost.** A split-off group needs its own muting.
