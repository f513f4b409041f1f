# A guess that a finding belongs to an old group gave exit code 0

- Found by: a model that read the rules of groups for known-4.
- Symptom: a changed build passed `--fail-on introduced`, or passed under a muting, with a finding that was never reduced, or never compared with the baseline. The night also became the baseline.
- Cause: an unreduced finding joins a group by its fingerprint key, and the group's cases decided for it. `MutingScope` and `CauseRouting` also assumed that every reduction had used the baseline.
- Fix: such a finding leaves `introduced` null and is not muted, unless the build is unchanged or the group's own bug explains why it did not replay. After an abandoned or failed comparison, a new cause gets its own group. Cost: a night whose drain times out can exit 3, or 1 despite a muting, although it has only old bugs.
- Test: `MutingScopeTest.fingerprintKeyAloneDoesNotMuteAFindingOfAChangedBuild` and the four tests after it.
