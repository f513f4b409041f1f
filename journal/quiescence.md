# Detecting quiescence

## Problem

After each release the executor must know that the target has finished reacting: each outstanding statement has
replied or waits for a lock. A wrong answer changes the interleaving, so a seed no longer fixes its schedule. A slow
answer is paid on every statement.

## With a wait probe

The rule, one probe that lists every outstanding statement and shows no cycle, comes from the initial design and was
not compared with another. What was measured is how to wait, since the answer does not depend on it. Java 17's selector
cannot sleep for less than 1 ms, which is 50 round trips.

The first version polled with `Thread.yield` and `selectNow`. A microbenchmark (20 connections to an epoll echo
server, one core, variants interleaved) gave these microseconds per round trip:

| wait | idle core | with one busy loop on the core |
| --- | --- | --- |
| blocking socket, the roofline | 18.2 | 35.5 |
| `yield`, then `selectNow` | 21.3 | **2,918** |
| `yield`, then `read` | 20.0 | **2,889** |
| `select(1 ms)` | 20.3 | 39.2 |
| `read`, then `select(1 ms)` if there is no reply yet | 19.5 | 32.6 |

On this kernel a yield gives up the rest of the time slice to any runnable thread. A JIT compiler, a second slot or a
two-core CI machine is enough. Nothing had shown this before, because benchmarks ran on otherwise idle cores.

Whether the reply is there right after `write` depends on whether the server preempted the client. That was bistable:
0-3% of reads missed in most batches and 46% in others. In those, `select(1 ms)` took 26-27 µs. The likely cause is
that a timeout before the next scheduler tick reprograms the timer, which is expensive in a virtual machine. A verb that
almost never blocks therefore sleeps for 8 ms; the gain of that alone was not isolated.

The executor now reads the expected socket first. On a miss it probes at once if the verb's blocking share times 1 ms
exceeds the cost of a probe, and sleeps otherwise. Counts for one run of 100,000 operations:

| engine | statements | first read missed | blocked | blocked, found only after a sleep | probes |
| --- | --- | --- | --- | --- | --- |
| serializable | 159,612 | 2,738 | 1,828 | 4 | 12,761 |
| locking | 152,535 | 18,680 | 17,919 | 20 | 70,975 |

Removing the yield altogether went too far. On an idle machine the locking engine then sustained 15,700-18,500
statements a second, against 16,400-19,200 at `929acaf`. The suspect was a server that does not preempt its client,
which makes every first read miss and costs a needless probe. Running the stand-in under `chrt -b` forces that. One
yield after a miss came back, suspended for 32 times its duration whenever it takes over 0.7 ms:

| 153,368 statements on the locking engine | no yield | guarded yield |
| --- | --- | --- |
| server never preempts: probes | 136,600, 136,500 | 72,500, 76,600 |
| server never preempts: seconds | 14.1, 16.0 | 10.8, 11.8 |
| a busy loop on the core: seconds | 22.0 | 16.7 |

Most probes repeat the question after a statement that ran while another was waiting. Skipping them after a successful
data statement would be right for the stand-in, but wrong under wound-wait or early lock release, so only `BEGIN` skips it.

Twenty `fuzz` runs of one seed, four at a time on two cores that also ran busy loops, gave identical schedules: on the
locking engine (12,425 lines, 1,541 blocked steps), and on the serializable engine with no optional feature.

## Without a probe

Silence has to stand for blocking. The first version had a floor of 2 ms, a `PING`, and half the timeout again, so each
blocked statement cost 3 ms and each commit with waiters 2 ms. `doctor` measured 1,263 statements a second against
23,958 with `waits`, at 4% blocked.

| option | result |
| --- | --- |
| trust one `PING` as a barrier | not built: right for an event loop, wrong for a thread per connection, and the client cannot tell which it has |
| keep halving the floor below 2 ms | not built: halving on success and quadrupling on error settles at one wrong guess in three |
| **lower the floor by 1/32, and by 1/1024 after the first error; spend waits under 1 ms on `PING`s** | a 20,000-operation `fuzz` fell from 18.5 to 8.3 s (6.1 s with `waits`), and its schedule stayed identical to the one with `waits` |

Those three runs were simultaneous on a loaded machine. On a thread-per-connection server whose deadlocks end after
200 ms, the change gained nothing (22.7 and 22.3 s; 11.6 s with `waits`). Its schedules differ from those with `waits`
from the tenth step on, before and after the change.

## Targets that release locks early

On the yardstick's locking engine, which has no `WAITS`, five bugs cut the statement rate to 11% although fuzzing held the
slots. The cores were idle: one run took 165 s for 11 s of CPU. A waiter that replies although no transaction ended was taken
for a slow statement, and its wait entered the peak latency, which has no upper bound. A bug that drops locks early does
that all the time, and each such reply multiplied the timeout by four.

The wait no longer enters the peak; only the floor rises, to at most 128 ms. Commit edcd13b also treated any access to a waiter's
key as a possible wake-up. Seconds for 15,000 operations, three seeds, before and with both changes:

| build | before | after |
| --- | --- | --- |
| no bug | 17.9-18.0 | 19.3-20.3 |
| 5 bugs | over 40 | 27.1-28.0 |
| 7 bugs | over 40 | 24.0-27.7 |

In single runs on a loaded machine the 5 bugs took 38 s before, 24 s with the first change and 26 s with both. The second
change showed no gain of its own and is the only one that adds waits on a correct build, so it was removed.

## PING as a learned barrier

Without a probe, the locking engine ran at 49% of its rate with `waits`. A blocked statement cost at least five `PING`s, and each
pause of the target's collector raised the peak latency and with it the timeout. The client can learn which kind of server it
has after all: `PingBarrier` counts how many `PING`s overtake a statement that then replies. After 64 blocked statements it waits
for twice that peak plus one, and for no timeout. Above four it falls back to the timeout.
