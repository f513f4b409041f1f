# A power loss was no reboot

- **Found by:** an independent model tester.
- **Symptom:** A store that expects torn writes only under another `boot_id` refused its log, and one that trusts the page cache under the same id lost commits. `boot-id-survives-power-loss` is the second input.
- **Cause:** `boot_id` was a constant. The uptime, `btime`, System V objects and `/dev/shm` survived too, and each of them lets a program infer that the page cache did.
- **Fix:** The id depends on the node and on its number of power losses. A power loss removes the segments, semaphores and entries of `/dev/shm` that the node has created, and restarts its uptime at 30 s. For a single node, the monotonic clock restarts too, and the wall clock advances by 60 s.
- **Rejected:** a reboot that takes virtual time would shift every later step of stored cases, and the other nodes' timers.
- **Undone:** restarting the monotonic clocks of a cluster. One seed of etcd then elected another leader after its first power loss than under 4024f1f8, so stored cases would have stopped reproducing.
- **Cost:** a single node that seeds its choices from a clock executes differently after a power loss than under 4024f1f8. The histories of PostgreSQL and LMDB were equal, and 11 of 11 stored findings of four other targets reproduced with every reply as recorded.
- **Open:** among several nodes the wall clock does not advance, since that would be a skew which the campaign has not listed. Each reboot has another `btime`, but a file of the last 30 s is not older than it (`sandbox-cluster-boot-time`).
- **Test:** `PowerLossTest.onlyAPowerLossChangesTheBootId`, `powerLossRestartsTheUptime` and `powerLossRemovesTheSharedMemoryOfItsNode`.

## A second look at clusters

| option | judgement |
| --- | --- |
| Restart the monotonic clock only for steps with a new flag | Keeps stored cases, but is not enough. With an uptime of 30 s, the files of the last 30 s still look newer than the boot. With 0 s, two reboots can be milliseconds apart, so a comparison of boot times with any tolerance misses the second. |
| Advance the node's wall clock | A skew that the campaign has not listed. |
| Keep the node down for a virtual minute | Sound, but no peer would still be in the election or the commit that the node has forgotten. A vote that is not synced shows only then, so this trades the false alarm for false passes. |

The first was built once new seeds had a flag, their sign. A node of a cluster now restarts its monotonic clock, so it notices a power loss if that clock has gone back or if its boot time has changed at all.
Older seeds execute as before (`PowerLossTest.powerLossRestartsTheMonotonicClockOfAClusterNode`, `olderClocksOfAClusterNodeGoOnAfterAPowerLoss`). It costs no time, but nodes that compare each other's monotonic clocks now disagree, as on separate machines.
An inference from the age of a file needs time to pass, so that part stays open (`clusterNodeBootsAfterItsLastWrite`).
