# Races inside statements

[A later entry](races-offsets-and-load.md) replaces the offsets, priorities, rounds and share described here.

## The problem

Releasing 2 to 4 statements at once missed PostgreSQL 14.5's bug 17949 in 444,579 transactions. A target shares one core with
its client, so its threads ran one after the other. The bug needs a whole `INSERT` inside a window of a `SELECT` that we
estimate at a few hundred nanoseconds.

All figures are single runs in virtual machines with Linux 7.3, most of them beside other load.

## How to get inside a statement

We expected several cores and microsecond offsets to be the answer. A small client ran the two-session schedule of that bug
for 6 s with each method:

| method | cores | hits | repetitions |
| --- | --- | --- | --- |
| both statements sent, offset swept, in either order | 4 | 0 | 6,622 |
| the client on one core and the server on another | 2 | 0 | 3,925 |
| the client's timer preempts the first statement, and it sends the second | 1 | 7 | 6,327 |
| the same with the server at nice 5, `SCHED_IDLE` or `SCHED_BATCH` | 1 | 1, 1, 7 | about 6,000 each |
| both sent, then one timer, many timers or a timer thread | 1 | 0, 0, 0 | about 4,600 each |
| the same with a time slice of 100 µs for the client | 1 | 4, 3, 5 | about 4,800 each |
| **the first statement's thread suspended by `ptrace`** | 1 | 3; 7 with the short slice | about 4,050 each |
| the same, with the short slice | 2 | 10 | 2,840 |

The hit counts are too small to rank the methods. What decided was control: after a bare preemption the second statement
finished first in 2% of the repetitions, and after a suspension in nearly all. Any number of statements also fit into a
suspension, so every instruction becomes a pause point. `SIGSTOP` stops a whole process, and so would serve only PostgreSQL.

## Short statements

In a warm JVM a statement computes for about 5 µs. `/proc/TID/syscall` tells where a thread was stopped:

| change | suspensions that found the statement in user code |
| --- | --- |
| a sleep with minimal timer slack and a short slice | 0.5% |
| a second thread on a `timerfd`, armed before the request | under 0.2% |
| the target's thread at `SCHED_BATCH` and nice +5, and its autogroup lowered | 10% |

Wrong guess: that the target preempted the client at the send, which the timer thread would have cured. The cause was
autogroups. A target has a session, and so a full weight, of its own, while a worker's weight is divided among its cores; the
client was never eligible when its timer expired. In a microbenchmark with an ideal of 20%, that gave 0%, and lowering the
target's group gave 18% to 20%. Without autogroups, nice +5 with `SCHED_BATCH` raised 9% to 20%. The short slice then added
nothing and was removed. Deriving the group's nice value from the machine's load average was dropped, because it risks starving
the target; it now follows the worker's cores, and grows after 60 useless suspensions in a row.

Drawing offsets near those that found user code gave 41 sightings against 32 on three bugs. Storing a case's failing offset,
and aiming half of its replay's suspensions at it, gave 242 hits against 328 on one engine and 52 against 75 on JE, and was
reverted. A JVM's warm-up probably moves the window.

Hardware breakpoints would not depend on the scheduler, and would reach windows of a few instructions. One hit cost 42 µs, but
the single-stepping that finds the addresses cost 28 µs an instruction. They were not built.

## Cores

| bug | sightings a second on one core | on two, with half of the races not suspended |
| --- | --- | --- |
| `threaded-unlocked-validation` | 1.9 | 0.25 |
| `threaded-early-timestamp` | 0.6 | 0.4 |
| `threaded-unlocked-flush` | 0.2 | 0.1 |

So most race runs have one core, and a finding is reduced on one core if it fails there. One run in four has two, for memory
ordering and for runtimes that size their thread pools by the core count; no bug that we have needs that. Such a run is pinned
to all cores of its worker, and the coordinator leaves one other slot idle. Replays on several cores are not declared to it.

A target on which no statement completes during a suspension is single-threaded. Once that is seen on two cores too, it gets
a hundredth of the runs, and each ends after 200 races. An engine with many threads and one global lock is not recognized.

## Rounds

A repetition has its own key prefix, so the checker sees only each distinct trace of a round, once. With the first generator,
bug 17949 took about 175 core-seconds (2 sightings), although its case fails once in 40 repetitions: the limit was how seldom a
round had the right shape. Making 65% of the rounds bare cycles, racing operations more on an empty store, and scaling offsets by
the block's own latency, all together, gave 22 core-seconds (8 sightings).

A round runs without its race first, and again after a failure, so that a bug that needs no race is reported once for each
signature, with the whole history.

## Cases

A case is a block and a `Repeat` step, so checkpoints, sizes and timelines are those of the block; only the case file expands
it. Its count gives 7 expected failures in a replay, so the 20 replays of an absence expect 140. Reduction and publication
take about 300 times the repetitions between two failures. That is 10 to 30 s on 8 cores for PostgreSQL, and over 80 s for JE,
where a repetition with `RESET` takes 7 ms. Ending a replay at its first failure would save about half, but the executor
has no checker.

In two of six campaigns, reduction dropped the `clear` step that bug 17949 needs, presumably because the first repetition on a fresh
instance failed without it. One then spent four minutes on a case of 20,000 repetitions. The first repetition no longer races,
and a candidate needs two hits. Narrowing a race once kept a form that failed only if the resumed thread was late, and needed 780 repetitions. Such
candidates are now rejected. An unprivileged run showed that `Files.writeString` throws an unchecked exception when the kernel
rate-limits `/proc/PID/autogroup`.

A group is the pair of racing statement kinds. JE's race gave three groups, and two races between the same kinds share one.

## Campaigns

Each row is one default `isofarm run` on 8 cores, ended at its first case or after 95 s. The baseline is `strategy: jepsen`
with `cores: 4`, ended after 65 s. Times are seconds; a sighting is a stored finding.

| bug | sighted | published | baseline sighted |
| --- | --- | --- | --- |
| `threaded-unlocked-validation` | 3 | 11 | 1 |
| `threaded-early-timestamp` | 8 | 19 | no |
| `threaded-unlocked-flush` | 11 | 43 | no |
| `threaded-shared-buffer` | 18 | 54 | 2 |
| `threaded-unlocked-scan`, `threaded-unregistered-snapshot` | no | no | no |
| `h2-race-root-update` | 4 | 18 | 0 |
| `je-race-lock-grant`, `je-race-log-write` | 11, 18 | no | 0, 1 |
| `h2-race-transaction-id`; reserved `h2-race-committing-bit` | unknown | not by 34; 46 | 0; 1 |
| reserved `threaded-double-table-creation` | 2 | 14 | 0 |
| reserved `threaded-early-memtable-switch` | 8 | 19 | no |
| reserved `threaded-unlocked-cache-fill` | 22 | 69 | no |
| reserved `je-race-lock-release` | 12 | 68 | 0 |

Two H2 campaigns ended at an unrelated case, the adapter's former limit of 255 open transactions, and were not repeated. The JE
sightings may be JE's own race. Both reserved mutants ran for 10 s when mutants were selected, before the split.

Parallel load wins where any two statements collide in a tiny window, and it had ten times the core time. Suspension wins where
the window must hold whole statements, a task or an empty store. Turning a sighting of parallel load into a block would combine them.

Bug 17949 was sighted after 6, 17, 41 and 102 s; the third of these may be a sighting of the write skew that needs many other
commits. That one was also the only case on 14.12 in 5 minutes. With `race_share: 1`, 14.12 had no sighting in 5.2 million statements.

| millions of statements in 45 s, alternately | default | `race_share: 0` |
| --- | --- | --- |
| `threaded-clean` | 7.0, 7.3, 7.2 | 8.7, 7.2, 6.9 |
| the serializable stand-in | 13.8, 15.1, 14.2 | 16.0, 16.0, 14.6 |

Other bugs lose the tenth of the fuzzing time that race runs take; their time to a case was not measured. The first of the stand-in
runs exited 3: with batches, a `COMMIT` was answered before its disconnect, and the closed session was reused. `RaceIT` now covers that.

## Races in unmodified engines

| engine | race | without isofarm |
| --- | --- | --- |
| Berkeley DB JE 18.3.12, serializable | a read of an absent key misses a concurrent insert, and a write skew commits | 915 of 82,876 rounds of two threads |
| H2 2.5.252, `TransactionStore` without lock waits | an insert that commits during the rollback of another insert of that key is lost | not reproduced: 0 of 208,091 rounds through JDBC. The yardstick's adapter may be the cause |

The yardstick therefore runs both engines one statement at a time, except with a mutant that removes a lock. A case on such a
mutant can belong to the engine's own race.

## Interrupted system calls

A ptrace stop makes `epoll_wait`, and a socket read with a timeout, fail with `EINTR` even without a signal handler. A
serializable shim that exits on any `epoll_wait` error got a false `crash` after 38 statements of a race run. On x86-64 the
tracer now replaces that result with `ERESTARTNOHAND`, so the kernel repeats the call unless a handler runs. The call's
timeout starts again. Other architectures have other registers and restart rules, and are unchanged.
