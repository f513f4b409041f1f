# An added bug vanished in a muted group (known-4)

- Found by: a model that read the journal and the manual.
- Symptom: without a bundle, a new bug of `SCAN` became a variant of the muted group of a bug of `GET`, and the night exited 0.
- Cause: a muting covered every later member of its group, although grouping is a heuristic. An incorrect `SCAN` also had the same variant as a `SCAN` that only witnessed an incorrect `GET`.
- Fix: `Classification` gives those two different variants. `MutingScope` ends a muting at a new variant on a changed build, unless replays show it on the muted build. Cost: without a bundle, a late variant of the muted bug also ends the muting. Grouping stays a heuristic: two bugs of one build can still share a group.
- Test: `MutingScopeTest.newVariantIsMutedOnlyIfTheMutedBuildHasIt`, `variantThatItsFirstNightMissedIsComparedWithTheMutedBuild` and `newVariantThatIsPendingForANightIsNotMuted`.
