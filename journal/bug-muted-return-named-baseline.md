# A pull request that added a fixed, muted bug again exited 0

- Found by: an independent model tester of the operator's tools.
- Symptom: with `baseline: main.yaml`, the group was `introduced` and still muted.
- Cause: `MutingScope` ignored an absence on a baseline that is no earlier campaign.
- Fix: that absence ends the muting, unless the bug may already have been newer than the named baseline at its previous failure. Comparing an unchanged build with an older release keeps it.
- Test: `MutingScopeTest.mutingEndsWhenANamedBaselineHasFixedTheBug`.
