# old-disks-after-growth: a cold start ignores a minority of added replicas

- **Found by:** an independent model tester of the core.
- **Symptom:** After a growth from three to five replicas, two disks from before it and one lagging replica made a cold start as a group of
  three. An acknowledged finding was lost.
- **Cause:** The gate waited for configured peers that its disk had never known only if they were half of all peers. Two of five can
  complete a quorum.
- **Fix:** A cold start waits for each of them. Cost: if `cluster.json` names a replica that has never started, a cold start needs that
  replica or `force-cold-start`.
- **Test:** `RecoveryGateTest.coldStartWaitsForEveryPeerThatTheDiskHasNeverKnown`.
