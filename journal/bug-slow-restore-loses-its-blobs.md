# A slow restore lost its own blobs

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** `admin restore` of 170 MiB at 130 kB/s exited with 3 after 1,387 s, with `no replica has blob`. Every repetition failed alike.
- **Cause:** The leader stages 32 blobs before it commits the part that references them. Their pins expire after two collection intervals, so the collector deleted the first ones.
- **Fix:** The restore retains each blob until its part is committed, as a backup does. Committing a part after some bytes or seconds would still lose a small blob that waits for one slow build.
  The receipts of a part still expire if its copy to the followers takes two intervals.
- **Test:** `SlowRestoreTest`. The tester's script, with three replicas and an interval of 5 s, now restores every build.
- **Cost:** None.
