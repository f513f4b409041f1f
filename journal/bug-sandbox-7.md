# A power loss was no reboot

- **Found by:** an independent model tester.
- **Symptom:** A store that expects torn writes only under another `boot_id` refused its log, and one that trusts the page cache under the same id lost commits. `boot-id-survives-power-loss` is the second input.
- **Cause:** `boot_id` was a constant. The uptime, `btime`, System V objects and `/dev/shm` survived too, and each of them lets a program infer that the page cache did.
- **Fix:** The id depends on the node and on its number of power losses. A power loss removes the segments, semaphores and entries of `/dev/shm` that the node has created, and restarts its monotonic clock at 30 s. The wall clock of a single node advances by 60 s.
- **Rejected:** a reboot that takes virtual time would shift every later step of stored cases, and the other nodes' timers.
- **Open:** among several nodes the wall clock does not advance, since that would be a skew which the campaign has not listed. Each reboot has another `btime`, but a file of the last 30 s is not older than it (`sandbox-cluster-boot-time`).
- **Test:** `PowerLossTest.onlyAPowerLossChangesTheBootId`, `powerLossRestartsTheUptime` and `powerLossRemovesTheSharedMemoryOfItsNode`.
