# core-4: Workers deleted spooled findings (also operator-3, and the worker's side of core-5)

- **Found by** two independent model testers.
- **Symptom.** Workers reached the empty cluster before the restore, deleted their spools, and the restored campaign passed.
- **Cause.** Every refusal and every read error counted as a delivery.
- **Fix.** Findings and offline results of an unknown campaign wait until the cache epoch changes. Other refused or unreadable files move to
  `spool/quarantine`. A file name starts with its campaign, so an unreadable file is still offered, and counts as lost. A stopping worker
  spools its sample. The files of a campaign that is lost for good stay until someone deletes them.
- **Test.** `RestoreTest.spoolAndOfflineResultsOutlastTheEmptyCluster`, `OutboxTest`.

**The tester's script for operator-3 no longer sets up.** It switches the defect on by editing a file of the build during the campaign, and workers now keep testing the submitted build.
A copy whose server switches the defect on by a marker file outside the build passes, with the same assertions: four findings were spooled, and the restored campaign exited with 1.
No second model has checked that copy.
