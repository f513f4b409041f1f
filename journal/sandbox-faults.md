# Deferred kills, delayed messages, dense outages and long timers

## Where a kill falls

| option | judgement |
| --- | --- |
| A kill after some virtual microseconds | Every removal and every other seed moves it. |
| A step that runs the node for N calls, followed by a plain kill | The reducer can remove the kill, and leave a pause that the campaign does not list. |
| A kill that counts the node's messages and file changes | Chosen. Only outputs decide what a kill leaves behind, and `start` completes it, so any subset of steps runs. |

It gave two false alarms, both from code that took every kill for immediate. A node that died during the handshake after its start was reported as
"stopped accepting connections". And a `COMMIT` that followed a `kill` step counted as never sent, so its surviving write was an aborted read.

A third came from PostgreSQL, which refuses to start if a kill has left `postmaster.pid` empty. An operator removes that file, and so does the adapter.

## Message faults

Both need `partition`: without it, a campaign promises nothing about a network that holds or drops traffic. A reset with lost messages already existed as a counted
stall and its `reset`, and so did one-way stalls. `delay-message` adds what a stall cannot: another connection overtakes the held one. It ends at `heal` and not after a
time, so it is a stall to the reducer and to the rules of disruption. The stand-in has no bug that needs it.

## Outages per second

A profile of a sandboxed run of the replicated stand-in showed 19 outages in 36,000 statements. Steps during faults took a fifth of the host's time. The interval
between outages was a share of their *virtual* duration, which is right where waiting is the cost. Four runs in five now have intervals of about 45 steps, and hold
1 to 10 rounds instead of 10. Kills rose from 7 to 20 to 26 to 35 in about 40 s of one loaded core.

With each of the 18 bugs on alone, one such run of the old generator sighted 14. It missed `unflushed-log-tail`, `read-before-term-commit`, `read-locks-lost` and
`lease-counts-ticks`. I added the return of a node behind a partition after reading the last one's script, so that bug is not held out.

## Long timers

"Idle time is free" was wrong. It costs the target's wake-ups: a virtual second of the replicated stand-in takes about 70 ms. A fixed length is thus too short for one
target and too slow for another. `SleepBudget` measures the events per virtual millisecond, and grants what a share of the run's events affords. Host time would have made
a seed's sleeps differ between runs.

| target | longest sleep in one run of 15,000 operations |
| --- | --- |
| RocksDB through its JVM shim | 46 min |
| PostgreSQL | 42 min |
| MariaDB | 19 min |
| a Python server without tickers, 3,000 operations | 10 h |

The sleep is the existing build-up, so up to 40 rounds are open across it. Half of the lengths are drawn, because the longest one ends every transaction of a target with a
lifetime limit, and hides its shorter timers. The reducer divides a long sleep, starting from the short end, where a miss is cheap.

Faults first lasted up to 10 minutes. That reported a node that exits when its lease has expired, which is correct. They now end at `statement_timeout`, which a native
measurement can reach too, and which the campaign states. Excusing the exit would also have excused a failed assertion after a long pause.

I first wanted to excuse errors by the age of a transaction. That would also have excused a refusal after every outage of a second. The excuse now starts at a sleep
step, and covers one transaction of each session. The inference of a lifetime limit, which counts steps, ignores transactions that span a sleep.

## Correct targets

| target | faults | false alarms |
| --- | --- | --- |
| the `durable` and `replicated` stand-ins | 3,286 | 0 |
| PostgreSQL, before the removal of its lock file | 853 | 4 |
| PostgreSQL, after it | 203 | 0 |
| MariaDB | 131 | 0 |
| etcd | 42 | 0 |
