# A race was "fixed" on a stripped build that still had it

**Found by** a model, while testing muted races on a stripped build with other compiler flags.

**Symptom.** Two of three race cases were `fixed`, with the remark that a related schedule showed another bug. That also ended their muting.

**Cause.** The search of locations found the failure, classified it, and compared the causes. The new one was named `server+0x1ae65` and the stored one after a function, so they differed.

**Fix.** A failure at another location is the case's race without a classification if it is in the stored function, or if the build has lost that name and the location could be in it. Two causes
of races are not compared by key if one is named by an offset. All three cases now reproduce, in 2 to 4 s.

**A wrong first version** accepted every caller and callee of the stored function, as comparisons do. An independent model tester fixed a race in `commit_transaction` and kept one in its callee, and the fixed one was `still-failing`.

**Cost.** On a stripped build, a second race in the same statement keeps a fixed case `still-failing`.

**Test.** `SeededRetestTest.failureInAnotherFunctionIsTheStoredRaceOnlyIfTheBuildLacksItsName`.
