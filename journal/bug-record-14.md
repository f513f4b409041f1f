# record-14: a replica from before a growth leads alone

- **Found by:** an independent model tester of the core.
- **Symptom:** After a growth from one to three replicas, r1 started on an old or empty disk while its peers were paused. It acknowledged a
  finding that was then lost.
- **Cause:** Neither that disk nor its first `cluster.json` knew the other members.
- **Fix:** The gate waits for configured peers that the disk has never known. A replica whose `cluster.json` names only itself also records
  the grown membership beside it (`GrowthRecord`), and logs an error if it cannot. If both directories are rolled back, the replica reads
  the same bytes as before the growth, and no fix exists.
- **Test:** `CoordinatorClusterTest.grownReplicaWithAnEmptyDiskAndItsFirstConfigurationStaysClosed`,
  `RecoveryTest.diskFromBeforeTheGroupGrewDoesNotOpenAlone`.
