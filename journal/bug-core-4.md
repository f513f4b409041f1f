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

**Independent review.** A second model confirmed both claims. The original script ends with "timeout after 90 s: a spooled finding", before the restore that it tests. Its own copy with a marker file spooled
seven findings, and the restored campaign had all seven, no lost sighting and exit code 1. `RestoreTest` asserts the script's condition, and also the offline results and the lost sightings, and it fails if
`SightingSender` treats a missing campaign as any other refusal. It does not start real processes, which the marker copy and the script for core-4 do.
