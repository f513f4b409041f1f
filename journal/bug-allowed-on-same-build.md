# A case that a corrected checker allows fails its unchanged build

Found by reading the gate; not reproduced with the programs, since it needs two releases with different checker rules.

A retest first checks the stored history under the present rules, and answers `allowed` if it is no anomaly. The gate asks for no retest
of a finding that is known to fail on the tested build, so that check never runs there. A changed `model` or `isolation` is not affected,
because evidence is kept for each of them.

`ALLOWED` already overrides `REPRODUCED` when evidence is pooled. So the gate now asks for one retest of each key that only other campaigns of the build have shown. If it is
allowed, the next finding of that key follows. A retry thus costs one replay for each unmuted bug, and none for a bug that its own fuzzing has found again. The exit code does not wait for it.

The alternative was a version of the checker's rules in `Guarantee`. Each upgrade would then discard all evidence, including the fixes that ended mutings.
The retest also notices [a changed input](bug-unrecorded-input.md).

Tests: `GateTest.caseOfAnUnchangedBuildIsCheckedAgain`, `BuildIdentityTest.equalBundlePassesOnlyIfItsReliableCaseNoLongerFails`.
