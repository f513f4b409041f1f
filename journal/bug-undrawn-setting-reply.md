# undrawn-setting-reply: an added setting fails an unchanged bundle

- **Found by:** an independent model tester of the fixes.
- **Symptom:** A night exits 3 if its case has a `BUILD` reply that depends on a setting which the baseline never drew. A setting with a new
  placeholder also suspends a muting (added-setting-suspends-muting).
- **Cause:** Replies are recorded without their settings, so such a reply looks like that of a baseline that starts the tested build. A
  placeholder that the baseline's command lacks counts as a failed start.
- **Fix:** Open. Accepting the reply if another setting has an unchanged one let an added bug pass (shared-build-reply). A fix needs the
  settings of each reply in the results of seeds, and was not attempted.
- **Test:** `BuildIdentityTest.baselineMayHaveTheReplyOfASettingThatItsCampaignNeverDrew`, an expected failure. The muting has none.
