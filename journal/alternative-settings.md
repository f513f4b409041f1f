# Alternative settings

## Problem

A run writes a few megabytes, so default buffers never overflow, and eviction and background flushes go untested. One
campaign for each configuration would split the groups and the nightly history. If a run draws its configuration instead,
every later replay must use the same one: under another, a real bug looks flaky, introduced or fixed.

## Options

Only the last was built.

| option | assessment |
| --- | --- |
| a leading `configure` step in the schedule | The reducer could remove it, and so name the settings that a bug needs. But every slice, rewrite, probe and neighbor would have to keep the step, and one that dropped it would silently test the defaults |
| the values in the run parameters | The leader would choose them, but `replay`, exports and retests read the stored target, not the parameters |
| the values in the stored target | Chosen. `replay` and the exports already use it. Another build gets the values through one method, `TargetSpec.withSettingsOf`, which refuses a command without the placeholder |

## Consequences

- A slot has one selection for all its builds, so the baseline and the control cannot differ from the tested build.
- Other values need a new instance. Triage therefore prefers sightings with the values of the running instance for ten start
  times. That factor is derived, not measured.
- The classifier caches experiments, so there is one for each combination.
- The values are not reduced, and are no part of a cause. A bug that needs none has one group, whose cases store arbitrary values.
- The placeholder is refused in `env`. Cases replace those values by secret references, so a replay could not know that the
  setting arrived.
- MariaDB's default model depends on `innodb_snapshot_isolation`. With alternatives for it, the weaker model applies.

## Smaller buffers in the SQL adapters

PostgreSQL's `shared_buffers` went from 16 to 2 MB, and InnoDB's buffer pool from 32 to 8 MB. Statements of `fuzz` in 5 s on
one core of a busy machine, seeds 1 to 3, alternating. The generator changed too, so the two runs of a seed differ:

| target | before | after |
| --- | --- | --- |
| PostgreSQL | 20,583; 17,583; 14,158 | 18,297; 15,737; 24,564 |
| MySQL | 4,024; 3,896; 3,087 | 3,457; 3,650; 8,311 |
| stand-in | 237,454; 217,233; 216,986 | 354,199; 354,160; 269,494 |

Seeds differ more than versions, so a loss of a tenth on the SQL servers is not excluded.

## First finding

The first run of RocksDB 11.8.1 with a 64 KiB memtable crashed after 22,603 statements, in `MergeHelper::TimedFullMergeImpl`. A program
without isofarm confirms it: put a key, take a transaction's snapshot, merge into the key, flush, write and flush 60 KB eight times,
and call `GetForUpdate`. With the default 64 MiB, or without the put, it gets the correct `Busy`.
