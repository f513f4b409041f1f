# Races inside statements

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

In two of five campaigns, reduction dropped the `clear` step that bug 17949 needs, because the first repetition on a fresh
instance failed without it. One then spent four minutes on a case of 20,000 repetitions. The first repetition no longer races,
and a candidate needs two hits. Narrowing a race once kept a form that failed only if the resumed thread was late, and needed 780 repetitions. Such
candidates are now rejected. An unprivileged run showed that `Files.writeString` throws an unchecked exception when the kernel
rate-limits `/proc/PID/autogroup`.

A group is the pair of racing statement kinds. JE's race gave three groups, and two races between the same kinds share one.

## Races in unmodified engines

| engine | race | without isofarm |
| --- | --- | --- |
| Berkeley DB JE 18.3.12, serializable | a read of an absent key misses a concurrent insert, and a write skew commits | 915 of 82,876 rounds of two threads |
| H2 2.5.252, `TransactionStore` without lock waits | an insert that commits during the rollback of another insert of that key is lost | not reproduced: 0 of 208,091 rounds through JDBC. The yardstick's adapter may be the cause |

The yardstick therefore runs both engines one statement at a time, except with a mutant that removes a lock. A case on such a
mutant can belong to the engine's own race.
