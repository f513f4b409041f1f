# An absolute path made the baseline start the tested build

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** With `bundle: .` and an absolute path in `command`, an added bug was `introduced: false`.
- **Cause:** `TargetSection.relocatePath` changed no path if the campaign file was in the top directory of its bundle.
- **Fix:** Absolute paths into the bundle are relocated there too. For paths that isofarm cannot see, a comparison is unusable if
  the baseline answers `BUILD` like the tested build instead of as recorded.
  A first fix made the paths relative, which broke targets that change their directory; they now name the unpacked copy.
  A control that answers in that way is ignored; it had refuted every absence, so a fixed build exited 3.
- **Test:** `ChangedCampaignTest.controlThatStartsTheTestedBuildIsIgnored`, `CampaignFileTest.relocatesAbsolutePathIfTheBundleContainsTheCampaignFile`
