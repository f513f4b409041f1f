# known-10: the replicas' memory keeps rising

**Found by.** A model's review of the measurements.

**Symptom.** In an earlier soak, the resident memory of three replicas rose from 0.83 to 1.15 GB.

**Measurement.** Three replicas and one worker ran 72 campaigns on a broken build in 34 minutes, with 11 to 15 findings in each
sampled campaign, polled reports and dashboard pages, and a new worker after every sixth campaign. The live heap is the total of
`jcmd GC.class_histogram`.

| Campaigns | Applied index | Leader | Follower |
|---:|---:|---:|---:|
| 6 | 2,526 | 24.0 MB | 19.3 MB |
| 30 | 12,767 | 35.5 MB | 29.5 MB |
| 42 | 17,580 | 40.4 MB | 34.1 MB |
| 48 | 20,040 | 26.5 MB | 22.0 MB |
| 72 | 31,252 | 37.8 MB | 32.0 MB |

**Result.** No leak was found. The heap follows the log entries that Ratis caches, and falls at the snapshot after 20,000 entries.
With 13,000 cached entries, the leader's heap after 72 campaigns exceeds that after 30 by 2.3 MB, which includes 42 more campaign
records and 500 more entries. The soak had neither large findings nor hundreds of workers. The convoy in `OfferAdmission` costs only
latency, and is unchanged. For the heap that decoding takes, see [record-3](bug-record-3.md).
