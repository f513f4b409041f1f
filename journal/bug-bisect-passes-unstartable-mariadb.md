# bisect called a MariaDB good that did not start

- **Found by:** an independent model tester.
- **Symptom:** `bisect` exited 0 for a build that could not start.
- **Cause:** The query for `innodb_snapshot_isolation` fell back to the declared settings. The weaker model allowed the case, so no server was started.
- **Fix:** `bisect` has no such fallback, and skips the commit. `retest` always starts an instance.
- **Test:** `SqlSettingsIT.bisectSkipsAMariadbThatDoesNotStart`.
- **Cost:** None.
