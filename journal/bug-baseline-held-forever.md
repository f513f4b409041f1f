# baseline-held-forever: a baseline that does not start is never replaced

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** With an unmuted old bug, `--fail-on introduced` exited 3 in every night after the baseline stopped starting, or after the
  campaign's first alternative setting.
- **Cause:** Each night left `introduced: null`, and so was skipped as a baseline.
- **Fix:** The second night that could not start one baseline replaces it, if its uncompared groups are muted or only a setting was added to
  the same bundle. A case's comparison reports a failed start too, in a new field. Open for an unmuted group on a changed bundle: two model
  testers showed that replacing the baseline then passes an added bug, in a new group (retry-replaces-baseline) and in an old one
  (outage-hides-added-variant). Both attempts were undone. Name a `baseline` for one night, or mute the group.
- **Test:** `MutingScopeTest.oldCaseOfAnUncomparedGroupDoesNotReplaceTheBaseline`, and the expected failure
  `secondNightWithoutItsBaselineReplacesItDespiteAnUnmutedGroup`.
