# A reported bug was `new` again (known-7)

- Found by: a model that read the journal and the manual.
- Symptom: if fuzzing classified a bug before the reproduction of the previous night's finding was reduced, its group was `new` (6 of 600 simulated sequences).
- Cause: the unreduced reproduction stayed in the provisional group, and so did the history.
- Fix: `GroupMembers` puts the reproduction in the group that the campaign has found for the retested fingerprint key, unless that group is introduced. A reproduction also keeps the fingerprint key of its original sighting, so that later unreduced findings join its group; `NightEventSimulationTest` found that they did not. One bug can still have several groups.
- Test: `MutingScopeTest.reportedBugIsNotNewIfFuzzingClassifiesItBeforeItsReproduction`; `NightSimulationTest` no longer permits the repeated alarm.

No fix exists for the remaining surplus groups. One defect with two triggers or symptoms gives the same replies as two defects, so a
rule that joins the former also hides the second of the latter. Likewise, an introduced case does not join an older group that has only
reduced findings. A surplus group costs one exit code 1 on a build that has a bug, and `group merge` removes it.
