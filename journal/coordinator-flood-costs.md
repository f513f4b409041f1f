# What a flood costs the leader

## Choosing the next shrink

A real run gave 16 findings from 50 triaged sightings of two bugs, so 400 workers can queue thousands of shrinks. Each
lease ranked the whole queue, twice, under the lock of the state machine. I timed the state machine alone with 20,000
queued shrinks, on a busy machine.

| Option | One lease | Notes |
|---|---|---|
| Rank the whole queue | 208 ms | Five leases a second for the whole farm. |
| A heap with lazily refreshed ranks | not built | Each started shrink makes the rank of every shrink of its type stale. |
| Rank 16 jobs at each end of the queue, and sort it periodically | 0.5 ms | Chosen. A sort takes 140 ms, so its interval grows with the queue. |

The tail window lets a new rare finding start before the next sort. The sort counts each job as if those before it had
started; a plain sort would fill the head window with one group.

Three other costs still grow with the findings. At 20,000, a report takes 40 ms, listing the referenced blobs 55 ms, and a
snapshot 250 ms for 30 MB. No command is applied meanwhile. The listing ran every 2 s and now pauses for 50 times its
duration. The other two were left alone.

## Memory for uploads

Admission counted request bytes, and at most four uploads were decoded at once. A recorded run of 500,000 operations is
4.9 MB as an upload, 65 MB decompressed, and 130 to 200 MB decoded and verified. Four histories of 5 million operations
would need 5 to 8 GB. The process exits when its heap is full, and the worker would then send the same upload to the next
leader.

The leader now decompresses an upload once without keeping it (35 to 90 ms), reserves four times that size from half of
the heap, and refuses what can never fit. Decoding (250 to 570 ms) and verifying (250 to 520 ms) dominate the time to
acknowledge. Verifying while streaming would remove the memory cost, but the verifier is kept simple on purpose.

## Sharing slots between campaigns

Two starvation faults appeared with real workers. With six campaigns on four slots, ties for the fewest leases went to the
oldest campaign, and the newest ran 1 seed while another ran 17. And four long shrinks of a draining campaign kept a new
campaign queued for over 150 s. Ties now go to the campaign served least recently, and after 30 s without a slot a
campaign takes the newest lease of the one that holds the most. I did not preempt down to equal shares: a preempted shrink
keeps its checkpoint but repeats its minimality check.

## A stall that probably was none

The first floods with 20,000 shapes on an idle machine printed nothing after their start and hit their 130 s limit, three
times, with little CPU use. I suspected a deadlock, a slow disk and the JVM's GC locker in turn, and could reproduce
nothing on a busy machine, with or without TLS and frequent snapshots. The likely cause is the benchmark: it first records
a real 500,000-operation run, and without pinning that is several times slower on an idle machine. It now pins that step.

## An accelerated night and replication alone, on version 0.1

`benchmarks/run coordinator night`, without TLS, with the workers and all three replicas on 4 cores of a busy machine.

| Results so far | 1 million | 3 million | 5 million | 7 million | 10 million |
|---|---|---|---|---|---|
| Leader's live heap | 98 MB | 97 MB | 96 MB | 92 MB | 104 MB |
| Leader's resident memory, with a heap limit of 31 GB | 2.7 GB | 2.1 GB | 2.7 GB | 2.7 GB | 2.8 GB |
| Log and snapshot | 15 MB | 33 MB | 31 MB | 63 MB | 11 MB |
| Leader's CPU for each result | 305 µs | 227 µs | 229 µs | 238 µs | 217 µs |

A restart of all replicas took 9.5 s after 1 million results and 41 s after 10 million. The machine's load had more than
doubled meanwhile, and there was less log to read the second time, so these are upper bounds.

### Replication alone

`benchmarks/run replication --seconds 3 --failovers 5 --large-blob 256`, one run, with all three replicas on 4 cores of a
machine at a load average near 100. An idle machine is faster.

| Load | Commands/s | p50 | p99 | Blob acknowledged in |
|---|---|---|---|---|
| 1 caller | 77 | 12 ms | 21 ms | |
| 400 callers, three intervals | 14,600, 39,900, 30,800 | 9 to 26 ms | 30 to 61 ms | |
| and a 20 MiB blob a second | 17,700, 30,500, 30,700 | 11 to 20 ms | 32 to 79 ms | 0.4 to 1.7 s |
| and one 256 MiB blob | 22,500 | 16 ms | 44 ms | 5.1 s |

After SIGKILL of the leader, the next acknowledgement came in 1.4 to 2.2 s. A restarted replica was open after 6 to 15 s
under that load, and a cold start took 8.6 s.

## 1,000 workers before the shorter heartbeat interval

On one 8-core machine without TLS, with runs of 3 s and 200 heartbeats a second, the leader used 1.3 to 1.45 cores for 330 results a second, and
1.74 with one sighting in each run. Findings of 500,000 operations took 2.0 to 2.6 s. In version 0.1, 400 workers with TLS all had a reply 2.3
to 2.8 s after SIGKILL of the leader, and 2.2 to 2.3 s after SIGSTOP.
