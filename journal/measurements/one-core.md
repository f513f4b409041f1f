# Performance of a worker on one core

```sh
benchmarks/one-core-rows CHECKOUT
```

A worker with default settings shares one core with its targets. Versions alternated three times on an idle AMD EPYC machine
with OpenJDK 17. Figures are thousands of checked statements a second, in seconds 50 to 125 of a campaign: the median and the
range at commit 44caeadd, where 10% of the runs raced.

| target | version 0.1 | now | ratio | goal |
| --- | --- | --- | --- | --- |
| stand-in, `serializable` | 21.3 (18.8-22.6) | 66.6 (61.9-69.8) | 3.1 | 4, missed |
| stand-in, `snapshot` | 20.2 (19.4-20.3) | 76.9 (47.9-80.2) | 3.8 | 4, missed |
| stand-in, `locking` | 12.0 (8.2-12.1) | 31.0 (27.7-35.3) | 2.6 | 2 |
| the same with `waits` alone | 11.0 (8.8-13.9) | 13.1 (10.1-15.3) | 1.2 | |
| the same with no feature | 11.9 (11.2-11.9) | 15.1 (14.7-16.6) | 1.3 | 80% of the row above |
| PostgreSQL 18.6 | 4.6 (4.4-4.9) | 4.4 (3.4-4.7) | 0.94 | 1.5, missed |
| H2 2.5 | 2.5 (2.4-2.6) | 2.8 (2.4-2.9) | 1.1 | |
| RocksDB on disk | 2.3 (2.2-2.5) | 3.8 (3.6-4.2) | 1.7 | 3, missed |
| RocksDB in memory | | 6.9 (6.4-9.8) | 3.0 | |
| JE | 0.07 | 4.6 (4.1-5.8) | 66 | 50 |
| Derby, transactions | 0.027 | 0.99 (0.72-1.29) | 37 | 50, missed |

The last two baselines are earlier measurements of plain shims; JE's had a lock timeout of 1 s, and the example has 20 ms.
PostgreSQL, JE and Derby are checked against weaker models, so that their bugs start no shrink.

## Rooflines

The core makes 52,000 loopback round trips a second.

| target | limit | statements a second | reached |
| --- | --- | --- | --- |
| multi-version engines | 0.04-0.05 batches a statement | 1,200,000 | 6% |
| `locking` | 0.13-0.23 | 230,000-400,000 | 8-13% |
| without `batch` | one round trip | 52,000 | 25-29% |
| PostgreSQL, loaded machine | the same transactions on one connection, unchecked (`benchmarks/run sql-speed`) | 8,300 | 40% |

With batches, generation, checking, transport and the stand-in take similar shares.
