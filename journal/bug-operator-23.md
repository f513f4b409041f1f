# operator-23: a restore makes a logged-out cookie valid again

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The cookie got 200 after the restore of a backup from before its logout.
- **Cause:** Only logouts are stored, and a backup lacks the later ones.
- **Fix:** A session id holds the time of its login, and a restore ends all earlier sessions.
- **Test:** `CoordinatorClusterTest.restoreEndsTheDashboardSessionsThatBeganBeforeIt`.
