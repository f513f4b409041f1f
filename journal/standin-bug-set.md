# The stand-in's bug set

This entry says nothing about the mechanisms of the reserved bugs.

## Problem

The search is judged on unseen bugs, so the yardstick must be broad, fixed before any baseline, and partly
hidden. There are 39 bugs: 26 for development and 13 reserved. They were written without reading the search.

## Decisions

- **A bug is one wrong condition in a mechanism that the correct engine also runs.** Subclasses per bug
  cannot be combined, and all bugs of an engine must be usable together. The cost is a conditional at each
  site; those of write validation, the most numerous, are gathered in one switch.
- **The three demonstration bugs must not explain each other's cases.** Refreshing the snapshot on each read
  is the obvious read-skew bug, but it also moves the validation point and so causes lost updates and write
  skews. The bug therefore changes only what is read. `lost-update` passes the certifier because markers of
  written keys are dropped as redundant. `BugScriptTest` checks each with only the other two on.
- **Each bug has a script of its smallest known case,** run with the bug on and off. The sizes in `--list-bugs`
  are tested against the scripts, and the product's checker proves a cycle in 38 of them and an aborted read
  in the other (`BugProofTest`). Eight of the sizes first written down were wrong or changed with the bug.

## The pair with one signature

The first design was wrong in two ways. The common bug skipped validation for single-key transactions, and
the rare one skipped the sixth written key.

1. Removing five writes from a rare case gives a common case on the same transactions with the same anomaly
   type. A correct shrinker would merge the two, so "each gets its own group" could not be met.
2. The ratio would depend mainly on the workload's transaction lengths.

Now the common bug needs a conflict on a later key, and the rare one a checksum collision on the first key.
Removal cannot move the first key to a later position, and the checksum supplies most of the ratio. In 3 million
transactions a 10-bit checksum gave 610,026 to 307 (1,987 times) and a 9-bit one 610,026 to 653 (934 times).

## A particular key

The first shard function was `String.hashCode() % 64`. By arithmetic, none of `k0` to `k99` reaches the last
shard, so the bug would have depended on one naming scheme. The hash is now mixed first.

## Limits

The published reports cited in the docs were looked up after the faults were written, from excerpts. They show
that the fault class occurs; the stand-in does not reproduce their code. Bugs without a citation are plausible
faults of the mechanism with no report found.
