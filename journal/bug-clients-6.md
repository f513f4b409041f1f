# clients-6, clients-28: a case file or an upload runs its own code

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** `replay`, `retest` and `bisect` with `--campaign` passed H2's `INIT` from the case to the server. The worker token could
  store such a case.
- **Cause:** `TargetSpec.withSettingsOf` applied every setting that the recorded target itself listed as an alternative.
- **Fix:** Commands use `withListedSettingsOf`, which refuses a value that the given campaign does not list. The coordinator refuses a drawn
  value that no submitted campaign lists; those of earlier campaigns stay valid for retests. To replay a case whose value was removed, the
  user must list it again.
- **Test:** `UntrustedInputIT.settingThatTheCampaignDoesNotListIsNotApplied`, `UploadLimitsTest.settingThatNoCampaignListsIsRefused`.
