# A reboot deleted other nodes' files in /dev/shm

- **Found by:** an independent model tester.
- **Symptom:** Each node used `/dev/shm/store/PORT`. The reboot of the node that had created `store` made a running node exit. The previous release removed nothing at a reboot.
- **Cause:** Only the creators of the direct entries of `/dev/shm` were recorded, and their whole trees were deleted.
- **Fix:** Each path records the nodes that have changed it or its subtree. A reboot deletes only what no other node uses.
- **Test:** `OutsideChangeTest.powerLossKeepsTheSharedMemoryDirectoryThatAnotherNodeUses`.
- **Cost:** A node finds a shared directory after its reboot.
