# One worker on each core exhausted the machine's memory

- **Found by:** the 1,000-worker drill. Two or three of the eight workers on nearly every 32 GB machine, 256 in all, ended without a log line during the third
  campaign. The machines' kernel logs were not kept, so the OOM killer is inferred from that pattern and from the reproduction below.
- **Cause:** each worker may use half of the machine's memory, and the parallel collector grows the young generation toward a third of that, 5.3 GB, while
  collections cost over 1% of the time. They did, because `ReplayCache` kept each short replay's `StepLog` chunk of 30 KB. Its budget assumes 100 bytes a step.
- **Fix:** the launcher limits the young generation by the worker's share of the machine's cores, and the cache copies the steps.
- **Measured:** four one-slot workers on `four-bugs.yaml` with `-XX:MaxRAM=32g`, one run each. Before, three had 1.9 to 2.7 GB after two minutes and were growing by 0.5 GB
  in 20 s, with 0.2 to 0.3 GB live. With both changes all four stayed below 1 GB for 160 s, and the transactions after two minutes were 74,000 against 73,000.
  A limit of 256 MB alone gave 0.4 to 0.5 GB after one minute, against 0.5 to 0.9. The copy was not measured alone.
- **Rejected:** a fixed `MaxNewSize` for each core, which can exceed the heap in a container with little memory; a smaller heap, which a long history needs.
- **Test:** `WorkerMemoryIT`. The copy has none.
- **Left:** idle snapshots may still take an eighth of the machine's memory for each worker.
