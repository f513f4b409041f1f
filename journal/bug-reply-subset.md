# reply-subset: a new `BUILD` reply beside an old one counts as an unchanged build

- **Found by:** an independent model tester of the fixes.
- **Symptom:** Without a bundle, three of four settings got a new reply and an added bug. A muting covered it, and the night exited 0.
- **Cause:** Two campaigns matched if the replies of either contained those of the other.
- **Fix:** A build is unchanged only if the earlier campaign had each of its replies.
- **Test:** `BuildIdentityTest.changedReplyOfOneSettingIsAChangedBuild`.
