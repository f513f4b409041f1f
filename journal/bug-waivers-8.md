# Retests started a value that the campaign no longer lists

**Found by** an independent model tester.

**Symptom.** A bug needed one value of a `settings` list. After its removal, every later build exited 1.

**Cause.** The tested build got the recorded value, unless it failed to start with it.

**Fix.** Every build gets only values that it lists, by the rule that already applied to stored ones. The control keeps the recorded value. I rejected skipping such a retest: a rare bug that does not depend on the setting would lapse after an unrelated edit of the list.

**Test.** `ChangedCampaignTest.groupStaysAbsentAfterTheBuildDropsAValueOfASetting`. It expected that the dropped value fails to start, and now expects replays.

**Cost.** A case whose value has left the list is retested under another value.
