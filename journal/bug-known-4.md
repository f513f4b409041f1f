# An added bug vanished in a muted group (known-4)

- Found by: a model that read the journal and the manual.
- Symptom: without a bundle, a new bug of `SCAN` became a variant of the muted group of a bug of `GET`, and the night exited 0.
- Cause: a muting covered every later member of its group, although grouping is a heuristic. An incorrect `SCAN` also had the same variant as a `SCAN` that only witnessed an incorrect `GET`.
- Fix: `Classification` gives those two different variants. `MutingScope` ends a muting at a new variant on a changed build, unless replays show it on the muted build. Cost: without a bundle, a late variant of the muted bug also ends the muting. Grouping stays a heuristic: two bugs of one build can still share a group.
- Test: `MutingScopeTest.newVariantIsMutedOnlyIfTheMutedBuildHasIt`, `variantThatItsFirstNightMissedIsComparedWithTheMutedBuild` and `newVariantThatIsPendingForANightIsNotMuted`.

`bug-guessed-group.md` removes the guesses that rest on a skipped reduction or comparison.

Without a baseline, `--fail-on new,regressed` also passed a changed build's new variant of an unmuted group. `VariantEvidence` now gives that night exit code 3. A variant that only adds conditions to a reported one, or differs in an unneeded verb, is exempt, because a common bug has many of those: without the exemption, 6 of 12 nights with old bugs exited 3. `addedCaseWithAFurtherConditionDoesNotPassWithoutABaseline` is expected to fail. Cost: any other late variant of an old bug gives exit code 3 once; a bundle or a `baseline` avoids that. Test: `MutingScopeTest.addedVariantOfAnUnmutedGroupDoesNotPassWithoutABaseline` and `variantIsUnverifiedOnlyIfNothingShowsThatAnEarlierBuildHasIt`.

Two bugs of one build can share a group and its muting. No fix exists: one defect with two triggers gives the same replies as two defects, and an unchanged build with muted bugs must pass. The build that fixes one of them splits the group.
