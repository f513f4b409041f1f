# Adding a fault made an old bug `introduced`

**Found by** an independent model tester.

**Symptom.** After the campaign gained `faults: [kill]`, a recovery bug of the accepted build exited 1 without any replay there.

**Cause.** The stored build was opened with the faults of its own campaign, and the gate took "cannot run it" for "lacks it".

**Fix.** A worker opens a stored build with the faults of the tested campaign too, for triage and for comparisons. A schedule that it still cannot run, as with more nodes, gives 3. My first fix gave the faults to a view of the target. Its unit test passed and the script did not, because the process launcher keeps the first spec.

**Test.** `CompareTaskTest.storedBuildIsOpenedWithTheFaultsOfTheTestedCampaign`, `GateTest.findingThatCannotBeTriedOnTheAcceptedBuildIsNeitherOldNorNew`.

**Cost.** A schedule that the waived build cannot run gives exit code 3.
