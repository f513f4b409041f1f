# The sandbox

The machine was a virtual one with AMD EPYC processors, loaded to three or four times its capacity.

## Snapshots

Each seed ran on a restored snapshot and on a real start, alternately and on one core. None of the 135 pairs had different traces; a run in which a thread spun has none. Times are medians, until the clients are connected.

| Target | Pairs | Restore, ms | Real start, ms |
| --- | ---: | ---: | ---: |
| Badger, with disk faults | 18 | 9 | 40 |
| SQLite, through its shim | 19 | 12 | 537 |
| The stand-in `durable`, with disk faults | 11 | 14 | 186 |
| Derby | 7 | 15 | 1,409 |
| RocksDB, with kills | 11 | 19 | 361 |
| MariaDB 10.11, with kills | 7 | 31 | 318 |
| The stand-in `replicated`, with faults | 11 | 34 | 872 |
| etcd 3.4, with faults | 7 | 47 | 1,022 |
| PostgreSQL 18: without faults; with them | 19; 19 | 42; 51 | 217; 254 |
| MySQL 9.6 | 3 | 54 | 679 |
| MongoDB 8, with faults | 3 | 178 | 5,384 |

```sh
taskset -c 0 benchmarks/run snapshots examples/postgresql-kill.yaml
```

## Statement rate

One statement ran at a time, with the client and the database on one core; the table has three pairs of runs. A *stop* is a switch from the database to the supervisor.

| Target | Rate against native | Stops a statement |
| --- | --- | ---: |
| PostgreSQL 18 | 1.09, 0.81, 0.77 | 1.5 |
| MySQL 9.6 | 0.59, 0.56, 0.54 | 2.6 |
| RocksDB, through its shim | 0.52, 0.55, 0.53 | 3.3 |
| etcd 3.4, three nodes | 0.43, 0.49, 0.42 | 104 |
| MariaDB 10.11 | 0.28, 0.38, 0.37 | 3.7 |
| Badger, in Go | 0.21, 0.24, 0.26 | 5.1 |

## Equal traces

One seed, with 120 transactions and a restart of each node, gave one trace in 100 of 100 runs on each of PostgreSQL, MariaDB, RocksDB and Badger, and in 40 of 40 on etcd.

To repeat a rate or a count, build the tests and run this as a user other than root:

```sh
mvn -q -Dquick -pl sandbox test-compile dependency:build-classpath -Dmdep.outputFile=build/class-path
benchmark() {
  taskset -c 0 java -cp "sandbox/build/classes:sandbox/build/test-classes:$(cat sandbox/build/class-path)" \
    isofarm.sandbox.database.DatabaseBenchmark "$@"
}
benchmark hashes 100 postgresql       # or mariadb, mysql, etcd
benchmark rates 3 1 "$PWD/examples/rocksdb-shim/serve" pessimistic '{port}' '{data_dir}'
```
