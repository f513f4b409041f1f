# Requests of disabled features were sent

- **Found by:** an independent model tester.
- **Symptom:** A target got `WAITS`, `BATCH`, `RESET` and `MAINTAIN` although `disabled_features` listed them.
- **Cause:** Only the workload filtered the features. The executor, the drivers and the shrinker used the whole reply to `FEATURES`.
- **Fix:** A campaign gives those four names to its `TargetSpec`, and the driver removes them from the target's features. The field is neither stored nor part of a build's id. The shrinker and the generator then get no tasks.
- **Options:** Removing every disabled feature there would make earlier cases with a scan or a task undecidable, and a narrower search never lets them lapse. Such cases still run.
- **Test:** `FuzzIT.targetGetsNoRequestOfADisabledFeature`, `CampaignFileTest.targetHasTheDisabledFeaturesOfItsCampaignButDoesNotStoreThem`.
- **Cost:** A case that fails only in a batch or after a reset passes once that feature is disabled, as it does if `FEATURES` omits it.
