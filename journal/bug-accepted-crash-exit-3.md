# An accepted crash that ended most runs gave exit code 3

**Found by** a model that measured the gate.

**Symptom.** Three of five unchanged builds exited 3, some because their accepted crash ended over half of the runs.

**Cause.** The threshold was a constant, although the user had accepted a build that exceeds it.

**Fix.** The threshold is at least twice the share of the muted or accepted campaign. A crash that has become far more frequent still gives 3, and so does a campaign with too few commits. A named baseline has no campaign, so it needs a muting. A comparison that outlasts the drain still gives 3.

**Test.** `WaiverEditTest.crashMayEndMostRunsOnlyIfItDidOnTheAcceptedBuild`.

**Cost.** A waived build's crashes may end up to twice their former share of the runs before the gate objects. No work is added.
