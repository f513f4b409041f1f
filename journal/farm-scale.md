# From 25 to 400 nodes

## Roofline

A one-core node checks about 9 million transactions an hour, and the nodes share nothing but the leader. At 400 nodes it gets
about 50 results and 270 heartbeats a second, against a measured capacity of over 14,000 commands a second. So scaling should be
linear, and the risks are latency and bursts, not throughput.

## Throughput

| commit | nodes | transactions in 2 minutes | share of linear | leader's cores |
| --- | --- | --- | --- | --- |
| `f83d7ee` | 25 | 8,953,128 | | |
| `f83d7ee` | 100 | 35,688,880 | 0.997 | 0.4 |
| `7e04c38` | 25 | 6,088,285 | | |
| `7e04c38` | 400 | 124,254,984 | 1.28 | 1.1 |

The two commits ran on different machines, and their workloads differ, so only the shares compare. The last one is an
artefact: the same 25 nodes did 7,866,452 during the large run. Against that figure the share is 0.99, but it says only that
those nodes were typical. The small run should have followed a warm-up.

## The drill

Seconds from a sighting, as median / worst.

| build | nodes | acknowledged | published | published, worker died |
| --- | --- | --- | --- | --- |
| `f83d7ee` | 25 | 7.4 / 69 | 85 / 242 | 139 / 259 |
| interrupted shrinks first, short trials first, a standby slot | 25 | 7.4 / 30 | 62 / 176 | 78 / 110 |
| `7e04c38`, with screening and mechanism groups | 400 | 8.9 / 60 | 25 / 94 | 88 / 196 |

No record broke a rule of the time, but the last broke P5, as described below. The changes of the second row were not measured apart.

**The standby slot.** A slot leases only between runs, and a run of 500,000 operations lasts over a minute. All runs of a new
campaign start together, so the first findings waited for the first run to end. Each worker now has one more slot, which takes
only shrinks and trials, and only while every other slot has been in its run for 3 s. In the second row the first nine shrinks
started within a second of their acknowledgements, and the first case was published 10 s after its sighting.

| rejected, without a trial | why |
| --- | --- |
| ending a run for each shrink | long histories would never be reached during a flood. It is used only with `max_instances`, where no second instance may start |
| shrinking inside the paused run | its open transactions would age for minutes, and its lease would show no progress |
| reserved slots | idle on a clean night |

Standby slots wait in a queue of their own, and one is woken for a shrink. Waking all would cost 400 requests for each finding.

**What only 400 nodes showed.** 31 of 134 findings ended as `not-reproduced`, though the 25 with a label had failed in 10 of 10
replays. All were changed re-reads. In a long history the checker samples its cycles, so it
reported such a read without its cycle. Every cut then showed the cycle instead, and the shrinker refused that as another
type. No rule of the record checker objected to that state; it showed in the counts, and [has a rule now](final-check.md). The finding's own proof now counts in
a long schedule, and the shrink goes on under the checker's type. The 14 smallest then gave confirmed cases of 3 to 5 operations.

## Left

- The tail of the acknowledgements is the wait for triage in a long run, not the upload, whose median is 1.2 s.
- A dead worker costs 60 s by P4, which leaves 30 s of the goal for triage and two partial shrinks.
- The leader needs 2 cores in the drill and 1 without findings. Its profile there was not taken.

## Version 0.1 on separate machines

These runs used the path from sighting to case that the [job queue](job-queue.md) replaced. The campaigns are in
`benchmarks/farm/`.

### Correct engines

There was no finding in the 130 million transactions above. The `snapshot` and `locking` engines have had fewer: the three
engines together gave none in a further 21 million, with `benchmarks/run campaign` on an earlier build.

### The drill

`drill.yaml` on 400 workers: a common and a rare bug in runs of 500,000 operations, with 1.2 million sightings. The leader
lost power after 25 s, and a follower was partitioned for 30 s. Forty workers were killed, 13 of them while shrinking.
[`check-record`](../docs/testing.md#on-a-cluster) found no violation of P1 to P4 in 110,164 calls, and all 96 cases fail and are
1-minimal. P5 was violated: 31 shrinks ended as not reproduced, and the 25 of those findings that had a label failed in every
replay. That defect is fixed, but the drill has not been repeated.

| seconds from a sighting to | findings | p50 | p99 | worst | goal at p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| its acknowledgement | 134 | 8.9 | 59 | 60 | |
| its published case | 86 | 25 | 94 | 94 | 30 |
| its published case, if its worker died | 10 | 88 | 196 | 196 | 90 |

Both goals are missed. A sighting waits for triage on its worker's one core, late in a run for most of a minute, and a dead
worker's lease lasts 60 s. The first lost update and the first read skew were published 10 and 11 s after their sightings.

The power loss left the workers without a reply for 4.2 s. An upload took 1.2 s at the median and 10 s at worst. The leader
used about 2 cores, and 3.3 at the peak. The two bugs gave 10 groups. Five findings were still queued at the end.

### A slow target

`slow.yaml` on 48 workers: 100 ms statements, 30 s starts, one instance each. The bug's first confirmed case was published
8.9 minutes after its sighting, within the goal of 15. Two more followed at 12.1 and 13.4 minutes. The other ten findings
of the same bug were still pending after 15 minutes.

### A long case

`long-case.yaml`: a Python server whose bug needs 2,000 earlier commits. Each shrink ends at a 1-minimal case of 2,004
operations, after about 10,000 replays on new processes.

| slots | operations of the finding | seconds |
| --- | ---: | ---: |
| one, by `isofarm shrink --slots 1` on one core of a busy 32-core machine | 29,746 | 5,653 |
| 32 workers, with all other findings deleted | 29,746 and 37,904 | 466 and 468 |

That is 12 times sooner; the goal is 10. The minimality check runs at 45 replays a second. The rest is mostly rounds
that depend on each other.
