# Only a replay covers a failure

## The problem

A review found seven ways in which a waiver covered a failure that had not been replayed on the waived build. Testers showed false passes through several.
Each had been added against an exit code 3 or 1 on an unchanged build, so removing one needs a replay that decides in its place.

| path | decision |
| --- | --- |
| An undecidable comparison, and the same fingerprint | Removed: exit code 3. Rare failures now get up to 2,048 replays instead of about 20 ([waivers-6](bug-waivers-6.md)). |
| An unsupported schedule or another failure, and the same cause | Removed. The comparison [replaces features](bug-gained-feature.md), [adds faults](bug-waivers-11.md) and [removes statements](bug-other-failure-is-absent.md) instead. |
| A muted race covers other races | Open; see the known issues. It still needs the replay, so it passes no race that the muted build lacks. |
| Sightings that are sampled out | Stays. The verdict says how many were never replayed. |
| A sighting that recurs when its run is replayed on the waived build | Stays. It is a replay, and only lowers the sighting's priority. It cannot see a higher rate, which the stored findings' comparisons measure. |
| An equal build id | Stays. The sighting is then one of the waived build. |
| A muted finding without a retest | Stays. It is no failure of the tested build, and a retest that fails later is made up on the skipped build. |

One use of fingerprints remains. A finding that never replays, from a campaign before the waiver, needs no lapse if the waived build sighted its fingerprint. It is no failure of the
tested build. Without this rule, no `accept` or `mute` could end the exit code 3 of the nights before it.

## What it costs

A muted bug whose findings never replay now gives exit code 3 on every changed build that sights it, where it gave 0. The user mutes each such build, or makes the bug replayable
with `execution: sandbox`. I considered comparing the rates of sightings of the two campaigns. An added bug that is rarer than the old one would pass, which is the hole that was to be closed.
Fuzzing the waived build with the finding's seed would be a replay, and is untried.

With `race-4` of the native engine muted, 5 of 5 changed builds passed, alternating between `-O1` and `-O2`, with 15 s of fuzzing on two cores. Races of background threads, which leave findings that never replay, were not measured.

A reported waiver gives way if its build cannot run the schedule or fails it otherwise, since no user renews it. The group is then `new` once.

## Leads about triage

- A slot sent the result of a run without sightings at once, although its triage had just found a regression in an earlier run. That result could end the drain. It now waits behind the worker's unsent sightings.
- A preempted run skips triage. Its sightings stay in the worker's queue, and are counted as never replayed if no slot reaches them.
- A worker that dies after announcing a sighting of a muted bug gives exit code 3, unless the campaign has a finding of that fingerprint. I left that: nothing can show that the lost sighting was the muted bug.

## The simulations

`NightOracleTest` keeps its 10,000 sequences, and adds 4,000 with overlapping campaigns, other failures on waived builds, deleted nights, causes that share a fingerprint, and a named baseline.
Six further weakenings restore the old rules, and the oracle rejects each. `GroupEditSimulationTest` runs 150 sequences of mutings, merges and splits on the coordinator, of which 42 fail under the old rules.

The oracle no longer excuses a failure of the tested build by its fingerprint, nor a reduced finding by a listed fingerprint. It permits two further exit codes 3: for a finding that never replays and that the
user has not seen, and for a schedule that gives another failure on the tested build.

The new sequences found three defects:

- The runs of a series that met another failure were pooled as misses. A reliable case then looked intermittent, and its fix ended no muting.
- Deleting the successor of an unreduced finding revived an ended muting.
- My rule for findings before a waiver covered every earlier finding under a named baseline, whose waiver is dated at the tested campaign.
