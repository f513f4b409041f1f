# Performance of the search

Hardware: 8 vCPUs, OpenJDK 17. The search was tuned on in-process mutants, two thirds of the [stand-in's bugs](../../standin/README.md) and PostgreSQL.
Figures are from commit bba84f93 unless another is named.

## Against baselines

```sh
search="benchmarks/run search --first-seed 101"
$search --variants portfolio,jepsen,free,uniform
$search --campaign $(yardstick campaign lsm-phantom-insert demo) --variants portfolio,jepsen
$search --campaign examples/postgresql-12.3.yaml --variants portfolio,jepsen,uniform --limit 100000
```

Geometric means of the median statements to the first proof in 10 campaigns, and how many times more each baseline needs.
A miss counts as its limit, by default 300,000, so the ratios are lower bounds. A deep bug needs more than 2 transactions
or 4 operations. `free` omits PostgreSQL.

| bugs | count | `portfolio` | `jepsen` | `free` | `uniform` |
| --- | ---: | ---: | ---: | ---: | ---: |
| deep | 20 | 1,159 | 6.8× | 3.2× | 2.5× |
| deep and not tuned on | 8 | 3,599 | 13.6× | 4.2× | 2.2× |
| all | 40 | 769 | 17.9× | 4.1× | 2.4× |

`jepsen` misses 21 bugs, and `portfolio` none. `jepsen` is 24 times better on `last-shard-unchecked`, and 3.4 times on
`last-commit-only`. The [journal](../search-factorial.md) has the other weak results.

## Races

[Later figures](../race-search.md) cover the held-out bugs and SQLite. Default campaigns at 14f2b579 or shortly before. A group counts for the bug whose function it names. The [journal](../race-scenarios.md#results) has the misses.

| races | cores | machine | cases |
| --- | --- | --- | --- |
| the native engine's 10 tuning bugs without faults, all on, for 2 minutes | 8 | idle | 9 bugs in seven campaigns, and 8 in two |
| Badger with a planted race | 4 | loaded | after 7 to 12 s, in 10 of 10 campaigns |
| the yardstick's 15 JVM races, each alone and once | 4 | loaded | 12 within 30 s; JE's three may show a race of JE itself |
| PostgreSQL 14.5, for 2 minutes | 4 | idle | bug 17949 after 75 and 80 s, in 2 of 6 campaigns |

## Public storage bugs

One campaign each, beside other load, at 47c56681 or shortly before. The RocksDB shim has a pause point after the prepare phase.

| bug | campaign | cores | published |
| --- | --- | --- | --- |
| RocksDB 5.18.3, pull request 4961 | default | 2 | after 32 s |
| RocksDB 6.28.2, pull request 9571 | `faults: [kill, slow-disk]` | 2 | after 221 s |
| SQLite 3.51.2, WAL reset | `race_share: 1` | 1 | no sighting in 90 s |
| PostgreSQL 14.3, concurrent index build | default | 1 | no sighting in 90 s |

RocksDB 6.1.2 had no sighting in 40 s, and 7.0.4 none in 56 kills with `commits-in-task` forced on.
