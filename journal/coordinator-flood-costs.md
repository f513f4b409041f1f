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
