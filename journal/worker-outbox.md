# What a worker keeps during an outage

## Problem

A coordinator outage must cost no finding, and should cost no fuzzing. But seeds come from leases, a flood produces
findings faster than a disk takes them, and P4 lets a seed count only after its sightings are settled.

## Decisions

These were chosen by reasoning; the rejected options were not built, so there are no comparative figures.

| question | chosen | rejected, and why |
| --- | --- | --- |
| seeds without a leader | each slot draws random seeds and reuses its last parameters. Results are counted once, by worker and sequence number | leasing ranges ahead: a dead worker then holds hundreds of seeds, and their parameters predate the feedback |
| when a finding goes to disk | only if its offer or upload fails | always spooling first: an fsync for each sighting of a flood, nearly all of them duplicates. A worker that dies before the upload loses nothing, because its seed runs again |
| a flood during an outage | the three most novel findings of each fingerprint key ([worker-slots.md](worker-slots.md)) | spooling all: the common bug fills the spool, which pauses fuzzing and hides the rare one |
| when a result is sent | once each of its fingerprint keys has a stored finding; without sightings, with the next lease request | blocking the slot: one `ask-again` would idle a core |
| results during an outage | in memory, up to 10,000 | on disk: they are only statistics, and a leased seed without a result runs again |

## Evidence

`RunFaultIT` stops all replicas under load. On separate machines ([fault-check.md](fault-check.md)) 542 seeds ran offline, and
each campaign's statement count equalled the sum over its recorded results.

## Cost

A seed that a worker drew itself is in no ledger. If that worker dies during the outage, the seed's statistics are lost,
though not its spooled findings.
