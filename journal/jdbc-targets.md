# protocol: jdbc

## Problem

Any JDBC database should be testable from a campaign file. An embedded engine must not crash or hang a worker, and has no
wait probe in common with others. Through a plain shim, Derby ran 27 transactions a second.

## Design

A child process serves the driver through the shim library, which supplies batches, cancellation and lock waits from thread
states. A class loader in the worker was rejected: DuckDB is native code, and a kill fault needs a process. This does not
replace the SQL adapters, since a client driver's thread shows no lock wait and the target protocol carries no statement form.

A connection whose rollback fails is discarded, because DuckDB's driver is known to commit by itself afterwards. A URL that all
instances would share is refused, because foreign writes are false alarms.

## Derby's speed

Transactions a second on one core at serializable, starts included. The first three rows are from a loaded machine.

| change | rate | what remained |
| --- | ---: | --- |
| `deadlockTimeout` 0 | 8, 36 | A waiter looks for a deadlock once. A second cycle survives the victim, and the executor waited 10 s |
| `waitTimeout` 1 s, the minimum | 49 to 92 | one such stall in 150 transactions, and it aborts several waiters at once. Removed again |
| the last waiter is interrupted once every open transaction waits | 131, 187 | |
| the same on an idle machine | 259, 364 | a probe found the statement still running, and the client slept for 1 ms |
| `WAITS` waits up to 8 short polls for running statements; Derby logs no thread dump on an interrupt | 558; later 354, 438, 455 | |

That is 16 times the plain shim, against a goal of 50. A serial in-process loop without conflicts runs 15,000, with `CLOB` as with
`VARCHAR`. The fuzzer's workload differs: 13% of its statements block, which ends a batch and costs probes; Derby spends 12% of its
time on the text of deadlock errors; and a run of 12 s starts a cold JVM.
