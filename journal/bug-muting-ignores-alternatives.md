# A changed alternative setting was no changed build

- Found by: an independent model tester of the operator's tools.
- Symptom: a muting covered the new variant that a changed second value gave.
- Cause: `CampaignRecord.seemsUnchangedSince` compared only the first values.
- Fix: it compares all of them.
- Test: `MutingScopeTest.changedAlternativeIsAChangedBuild`.
