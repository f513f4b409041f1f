# A baseline that did not start was never replaced

- Found by: an independent model tester of the operator's tools.
- Symptom: with an unmuted old bug, `--fail-on introduced` exited 3 in every night after the baseline stopped starting, or after the campaign's first alternative setting.
- Cause: each night left `introduced: null`, and so was skipped as a baseline.
- Fix: the second night that could not start one baseline replaces it, unless an unmuted group has no case that failed there and the bundle has changed. A model reviewer showed that an added bug otherwise passed in the third run. A case's comparison reports a failed start too, since short fuzzing can end before triage sees one. Cost: a new field in that result, and a bug that those two builds added to an old group gives exit code 3 in their nights, and is not `introduced` later.
- Test: `MutingScopeTest.secondNightWithoutItsBaselineReplacesItDespiteAnUnmutedGroup`.
