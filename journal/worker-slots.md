# What a slot does with sightings and instances

## Problem

Triage ran inside each run and could take as long as the fuzzing, so a flood left 4% to 27% of the statements. Each slot
started a spare instance in the background, on the core that ran labeling replays; at 4% drift those hit 85% of the time,
where an idle client hit 96%. Shrinks had their own standby slot and lease system.

## Decisions

Figures are single runs on 8 cores, with the snapshot stand-in and `lost-update`.

| question | chosen | evidence |
| --- | --- | --- |
| which sightings to keep | the three most novel of each fingerprint key between two offers, the shortest among equals, and the four best refused ones | 111 of 95,686 were stored in 2 minutes. Fuzzing held 900 of 960 slot-seconds and ran 83% of a correct build's statements |
| where to score novelty | on the fuzzing thread | 3% of the worker's profile samples. A queue to the outbox would hold whole histories while a request is blocked |
| spare instances | none in the background | on three yardstick builds at 4% drift, labeling replays hit 377 of 413 (91%), and an idle `replay` of the same cases 451 of 500 (90%). The standard error of the difference is 2 points |
| starts that wait | batches, sized by the core's load during the last batch | see below |
| which replays to spread | fresh ones, and accelerated ones if most take 100 ms. Two are posted for each helper | with one each, helpers idled about 100 ms between replays of 110 to 200 ms |

## What failed

- **Waiting for the previous instance to exit** before a fresh replay. Remote replays took 330 to 440 ms on engines that start
  in 150 ms. The likely cause is the 300 ms that an exiting JVM waits for its native threads. Only starts are awaited now.
- **Assuming that removing triage was enough.** A flood still ran at a third of the clean rate. 80% of the profile was
  `findLastProofStep`, which scanned the history for each sighting. An index by key raised 40 s from 2.1 to 3.0 million statements.
- **Trying every replica once before declaring an outage.** With all three paused, that took three request timeouts, 90 s.
- **Assuming that a new campaign always fuzzes.** After SIGKILL, the next `run` on two slots fuzzed nothing in 10 s. It passes since
  `run` removes the dead workers, which counted toward the budgets, and retests leave slots to fuzzing.

## Slow starts

With a start delay of 2 s on 2 cores:

| batch size | seconds to the first case |
| --- | --- |
| the previous worker, with one spare | 34, 35 |
| the count that the last batch's load predicts to fill 80% of the core, at most 4 | 23, 29 |
| the same, at most 8 | 27, 30, 34 |
| doubled below 80% load and halved above, at most 8 (chosen) | 19, 20, 22 |

The prediction charged the load of other processes to the starts, which probably kept batches small. The goal, a quarter of
the previous time, is missed.
