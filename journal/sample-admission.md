# Which sightings of a flood are stored

## Problem

At 400 nodes the p99 from a sighting to its acknowledgement was 31 s, against a goal of 3 s. The leader admitted a sighting by its
novelty's rank among the last 1,024 offers. Each worker retained its four best refused sightings and repeated them in every offer. In a
large farm the window spans a fraction of a second, so its best offer alone exceeds the storage budget. The pressure then stays at 1, and
most of what is admitted is old. Every worker also sent an offer in every heartbeat interval, and offers were the leader's largest cost.

## Options

A simulation replayed 3,196 real fingerprints of 12 stand-in bugs. Three bugs flood; each of eight others is sighted three times in the whole
campaign. A cell has the share of those rare bugs with a stored finding, and in parentheses the findings stored. The columns have 200, 15,
20 and 12 runs, so standard errors are about 1, 4, 4 and 5 points. The pool is small, and large farms repeat it many times.

| admission | retention | 8 slots, 2 min | 100 workers, 2 min | 1,000 workers, 2 min | 100 workers, 30 min |
| --- | --- | --- | --- | --- | --- |
| rank among 1,024 | yes | 0.53 (218) | 0.61 (317) | 0.56 (470) | 0.67 (1,717) |
| rank among 1,024 | no | 0.50 (219) | 0.61 (377) | 0.38 (469) | 0.67 (1,721) |
| rank among 128 for each slot | no | 0.49 (219) | | 0.42 (290) | 0.64 (1,490) |
| rank among 8 for each slot | no | | | 0.49 (418) | |
| threshold | no | 0.45 (249) | 0.63 (388) | 0.46 (387) | 0.66 (1,369) |
| threshold, 1.5 times the storage budget | no | | | 0.53 (565) | |
| threshold | yes | 0.53 (250) | | | |

With retention, 13% of the findings on 8 slots were over 2 s old, and 65% on 1,000 workers. My first guess, that retention could simply
be deleted, was wrong: it is worth 3 to 18 points. A larger window did not replace it, because its old scores are too high once groups
become known, and the budget stays unused.

## Decision

The required novelty is a function of the pressure alone, from 0.000001 at a pressure of 0.5 to 1 at a pressure of 1. It needs no state,
so a new leader continues where the old one stopped, and workers can apply it themselves:

- The reply to an offer has the threshold of the storage budget. A worker drops sightings below it, and offers those above it at once.
  It halves its copy at each flush, so that some offer refreshes it.
- A worker retains refused sightings only while that threshold is 0. A backlog passes within seconds; scarce storage does not.
- The storage budget is 1.25 times larger, because the pressure now settles near 0.75. For that reason `AdmissionTest` allows a burst of
  19 common sightings where it allowed 15.

Small farms keep their recall, and store about 15% more. The cost is in short campaigns on large farms: by interpolation about 6 points
for a bug with three sightings. A sighting that a backlog has delayed still counts in the latency: on 25 workers, the 25 slowest of 475
findings were all sighted in the first 12 s, and the p99 was 10.6 s. [farm-scale.md](farm-scale.md) has the large run.

`Novelty` now indexes the groups once, instead of scanning every feature of every group for each fingerprint. That was not timed alone.
