# undrawn-setting-reply: an added setting fails an unchanged bundle

- **Found by:** an independent model tester of the fixes.
- **Symptom:** A night exits 3 if its case has a `BUILD` reply that depends on a setting which the baseline never drew. A setting with a new
  placeholder also suspends a muting (added-setting-suspends-muting).
- **Cause:** Such a reply looks like that of a baseline that starts the tested build. A placeholder that the baseline's command lacks
  counts as a failed start.
- **Fix:** If a campaign only adds values to its baseline's bundle and target, and every recorded reply recurs, a case with an added value
  counts as failing on the baseline.
- **Still open:** A changed bundle whose `BUILD` reply does not name its version. Recording the settings of each reply does not help:
  nothing has recorded the old program's reply under that value, so a path outside the bundle gives the same replies, and its added bug
  would pass (as in shared-build-reply). With a new placeholder, the baseline can replay no new finding, so keeping the muting would
  cover a bug of the new values that nobody has seen.
- **Test:** `BuildIdentityTest.replyOfAnAddedValueIsAcceptedOnlyIfNothingElseChanged`. Expected failures:
  `baselineMayHaveTheReplyOfASettingThatItsCampaignNeverDrew` and `MutingScopeTest.addedPlaceholderKeepsTheMutingOfAnUnchangedBundle`.
