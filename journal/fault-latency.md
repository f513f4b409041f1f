# The time from a fault bug to its case

## Problem

On a cluster with several fault bugs, sandboxed runs with faults got about 10% of a campaign's slot time. The rest replayed their sightings.

The figures are from a log of every task, start and replay with its caller, on at most 6 cores of a machine whose other cores were busy. Besides the stand-in `replicated`,
the target was a *native store*: a Raft key-value store in C++ with 15 bug switches, which starts in 50 ms. It was written for these measurements and is not in the
repository. The changes were tuned on both, and only etcd and MongoDB were held out.

## Where the time goes

`replicated` with all 18 bugs, for 3 minutes and a drain of 60 s on 6 cores. One run each, with the same first seed.

| slot-seconds of 1,440 | before | after | waiting for |
| --- | ---: | ---: | --- |
| sandboxed runs with faults | 140 | 170 | the target; 303 and 831 fault steps |
| other runs | 63 | 41 | the target |
| triage | 325 | 305 | replays of 0.1 to 0.8 s |
| reduce jobs | 423 | 465 | 30 to 100 serial replays each; 40 and 45 finished |
| publications, with their helpers | 410 | 370 | 10 real starts of 1.2 s, and 25 other replays |
| labels of findings | 60 | 73 | 10 real starts with the whole history |

The slots were busy throughout. With one bug, the path to the first case is serial. These are the stages of `partial-scan` after the changes:

| stage | seconds | limit | how the limit was counted |
| --- | ---: | ---: | --- |
| start of the farm | 2.8 | 1 | one JVM |
| check of the sandbox | 3.6 | 0 | it could overlap the first runs |
| start and search | 3.7 | 2.5 | one start and one outage |
| reduction and classification | 15.7 | 3 | 50 replays of 0.3 s, on 6 cores |
| simplification, removals and probes | 5.6 | 1 | 17 replays and one start |
| label and other seeds | 4.3 | 2.8 | 14 starts |
| total | 35.7 | 10.3 | |

A replay of 20 steps takes 35 ms on the native store: 7 to restore and kill, 9 for each probe of the leader, and 3.5 for each probe of a recovery. On three JVMs it takes 200 ms,
or 1 s with restarts, since each restored JVM interprets the code of a failover again.

## Changes

| change | own effect |
| --- | --- |
| A sandboxed run of a cluster has about 300 operations at first, instead of 4,000 and then 10 s or more | The real start that checks a sighting had replayed 6,291 steps in 15 s, and the finding's label then took 145 core-seconds. Runs of 200 operations sighted about as often as long ones: 29 and 39 times in 180 core-seconds. |
| Several short runs take the turn of one ordinary run | Native runs got 6 s beside 38 s of sandboxed ones, instead of 52 beside 31. These were two builds of the native store. |
| Triage and a reduce job share the reduction of a sighting | They had run the same replays side by side. On `replicated`, 3 of 31 jobs then took 10 ms; the gain for triage was not measured. |
| A long sandboxed schedule loses chunks of transactions before its waits and faults | 11 slow reductions took 114 s instead of 165 s, and left 440 steps instead of 757. |
| No second reduction of a cluster's sandboxed finding that fails under only some seeds | 25 reductions took 101 s instead of 122 s, nearly all of it in one. No cause changed in the five that differed. |
| The test of a case without probes tries each rotation of the nodes, and not 8 seeds of one start | At most 12 replays instead of 16 by construction; the gain was not measured alone. |
| A fault moves to the new leader, and an isolated node gets writes | 31 runs with a sighting instead of 19, in 15 s for each of 12 bugs of the native store. |
| A sequence of faults gets a brief audit, and 80 to 85% of the outages instead of 65% | 38 instead of those 31, and 718 outages instead of 550. With the previous row, 18 instead of 10 in 25 s for each of 12 bugs of `replicated`. |

A count of sightings has an error of about its square root. One bug that needs older keys had 3 sightings before the last change and none after it, so the other outages keep the full audit.

## What failed

- **Narrow slices under other starts.** Election timeouts come from a generator that the start seeds, so a narrow slice can miss under all seeds of one start and fail under another.
  Three further starts shortened 2 of 11 slow reductions, and the total did not fall: 121 s against 114 s.
- **Narrow slices under other seeds.** One of the first two slices failed for 18 of 25 findings. Four more seeds added one.
- **A wrong guess:** I took a replay of 54 s for a storm of messages. It was the measurement of a wedged cluster's rate of unknown outcomes.

## Results

| | before | after |
| --- | --- | --- |
| `replicated` with 18 bugs, 6 cores: bugs with a case in 3 minutes | 10 | 11; 9 with another seed |
| one bug of `replicated`, 6 cores, five bugs alternately: first case | 47, 43, 25, 39, 32 s | 34, 39, 28, 33, 32 s |
| one bug of the native store, 3 cores, five bugs side by side: first case | 22, over 30, 18, over 30, 17 s | 9, 11, 9, over 30, 7 s |
| the native store with 6 bugs, 3 cores: bugs with a case in 40 s; after the drain | 1 and 2; 3 and 3 | 1 and 3; 4 and 3 |
| etcd with local reads, 4 cores: first case | 27 to 55 s, on an idle machine | 36 and 37 s |
| MongoDB with `w=1`, 4 cores: first case | none after 450 s | none after 200 s; its label had begun at 190 s |

Other changes landed between the two builds. Only the gain for one bug of the native store exceeds the variation between seeds. The correct native store, `replicated` and etcd gave no sighting in 4,869, 1,084 and 226 fault steps.

## What stands in the way

- **A reduction is serial.** It is 44% of the path above, and 81 s for MongoDB. Most of its passes try one candidate at a time, so further slots need speculative passes. Snapshots of prefixes
  [could save a fifth](sandbox-snapshots.md#what-was-not-built).
- **Only a reduction tells two bugs apart.** Of 59 reductions on `replicated`, 25 were of three bugs that need no fault, or had no single bug. `late-commit-accepted`, `log-gap-padded` and
  `snapshot-omits-locks` were first reduced during the drain, as variants of known causes, and got no case. Four bugs were never reduced: `unilateral-abort`, `unflushed-log-tail`,
  `read-locks-lost` and `lease-counts-ticks`. Each had no sighting in 25 core-seconds alone, so 170 seconds of runs seldom reach them.
- **The drain** waits for a reduction of each stored finding, and fault sightings have about 40 fingerprint keys.
- **One slow reduce job holds its class's only slot** on up to 6 slots, for 39 and 42 s in two campaigns of the native store.
- **Deep bugs.** Five bugs of the native store had no sighting in 40 core-seconds each. They need two elections with particular logs, or a restart within one.
- **A replay has no limit of events.** With a bug that made two nodes exchange messages endlessly, one candidate took 278 s.
