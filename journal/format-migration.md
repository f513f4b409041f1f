# Migrating format 1

## Problem

A format-1 log holds lease requests, and the state machine chose the task again on every replay. Results name only a task
id. Replaying one log with another `SHRINK_SHARE` turned 10 cases into 5, without an error. The release took no snapshot
at stop, so most of its data directories end in such entries.

## Options

| Option | Result |
|---|---|
| Require a backup and a restore | Rejected: the output directory of `run` has no backup step. |
| Infer each task from later commands | Rejected: a checkpoint names its finding, but a retest's result names nothing. |
| Rewrite each directory offline | Rejected: logs differ in length and can end in uncommitted entries, so replicas would diverge. |
| Apply format-1 entries by the old rules, and convert at the first format-2 entry | Chosen. Raft makes that index the same on all replicas. |

The old rules cost about 1,900 lines with the conversion, because nearly every rule influences which task is leased. They
read commands as JSON trees, so that later changes of wire types cannot reach them. Replicas now take a snapshot at stop,
and format 2 logs decisions, so no later migration needs this.

## Check

The release's classes applied 150 random sequences of 4,000 steps, with floods, failures, edits, deletions, resumes and
restores. For all 150, replaying the log by the trimmed rules and converting gave the same state as converting the
release's snapshot. Six shorter logs are in `testdata/format-1/random-logs`.

## Groups

Old group keys mean nothing to the new classifier, so the first night would have reported every known bug as `new` and
unmuted. An old case's first reproduction is therefore uploaded and classified, and the leader merges the group of that
cause into the old one. A campaign that was running during the upgrade can still show a known bug as `new` once.
