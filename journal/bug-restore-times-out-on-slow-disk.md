# A restore of many small findings timed out

- **Found by:** An independent model tester.
- **Symptom:** With an fsync of 15 ms, `admin restore` of 1,500 findings in 5.6 MB exited 3 after 88 s. The restore completed 30 s later.
- **Cause:** The timeout grew only with the file's size, but each blob takes about five consecutive fsyncs.
- **Fix:** It also grows by 5 s for each entry of the archive. A change of the leader still ends the wait at once.
- **Test:** `LeaderTransportTest.timeoutOfARestoreGrowsWithTheNumberOfItsBlobs`.
- **Cost:** A restore that hangs is reported up to 5 s later for each entry.
