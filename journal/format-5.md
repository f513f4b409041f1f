# Converting stored data to format 5

## The problem

Formats 2 to 4 stored retests by campaign, one baseline result per case, and a muting as a flag on a group. Format 5 stores rows of replays and waivers.
A cluster can be upgraded with a log that no snapshot covers, and those entries were applied by rules that format 5 deletes.

## Options

| option | judgement |
|---|---|
| Freeze the state machine of format 4, as was done for format 1 | Exact, but it copies about 9,700 lines, and the API types that they use. |
| Require a snapshot before the upgrade | It breaks the promise that released data opens whole. |
| Keep only the rules that wrote old fields, and convert the state once | Chosen. Entries of formats 2 to 4 log their decisions, so applying them needs about 200 lines and none of the old policy. |

## The design

`Format4Rules` applies old entries. `Format4Conversion` runs before the first entry of format 5, so at one log index on every replica, and on each backup and
archive that is read. It never calls the gate: a later release can replay the same log, and must reach the same state. It therefore writes a waiver for every
muting that is still set, and leaves it to the gate to find from the rows that one has ended.

A read before that first entry gets a converted copy. Without it, a new leader could plan a pruning from a state that has no rows yet. A snapshot from that time is still labelled 4.

- **The accepted build is the last campaign's baseline,** not its own build. The old rules would have moved on to that build even if its night had failed.
- **Old reports needed their own waivers.** With only the stored ones, every old group became `new` or lacked a replay, since no old campaign had compared its failures with
  the reported build. For those campaigns, `ConvertedVerdicts` lets a listed key suffice, and uses the baseline that each had.
- **Findings of formats 1 and 2 without a cause key** shared the empty key, so muting one group muted all. Their fingerprint now includes their group.
- **A group that had been split off got a case partition of its own** when I took it for one that evidence had separated, and a duplicate became queued again.
- **Old crash cases count as unclassified.** Crash keys now include the stack trace. The next retest uploads a reproduction, which takes over the group and its muting.

## What changes in old reports

`ReleasedDataTest` compares every field with the replies of the four releases, and lists the exceptions. Build ids are computed differently. Unreduced findings are no
longer filed by their fingerprint. A group with a pending finding that was never compared has `introduced: null`. A muting without a stored build becomes a note.
