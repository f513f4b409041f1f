# record-14: a replica from before a growth leads alone

- **Found by:** an independent model tester of the core.
- **Symptom:** After a growth from one to three replicas, r1 started on an old or empty disk while its peers were paused. It acknowledged a
  finding that was then lost.
- **Cause:** Neither that disk nor its first `cluster.json` knew the other members.
- **Fix:** The gate waits for configured peers that the disk has never known. A replica whose `cluster.json` names only itself also records
  the grown membership beside it (`GrowthRecord`), and logs an error if it cannot. If both directories are rolled back, the replica reads
  the same bytes as before the growth, and no fix exists in the replica. A client that knows the grown membership could refuse it, but a worker that starts
  with the old configuration cannot. Making a single replica wait for an operator at every start would close it, and would end the unattended restart of such clusters.
- **Test:** `CoordinatorClusterTest.grownReplicaWithAnEmptyDiskAndItsFirstConfigurationStaysClosed`,
  `RecoveryTest.diskFromBeforeTheGroupGrewDoesNotOpenAlone`.
  `CoordinatorClusterTest.grownReplicaWhoseWholeConfigurationIsRolledBackStaysClosed` shows the rest, and is expected to fail.
