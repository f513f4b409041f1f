# One exchange for all slots of a worker

## Problem

With simulated workers, 1,000 workers of 16 slots collapsed for 55 s in a flood, and a leader on two cores granted at most 2,800 leases a second.
A profile of 200 one-slot workers in a closed loop (one replica, two busy cores, no TLS) gave 1,820 leases a second, or 835 µs each:
56% in server threads, 17% in applying the log, 15% in the scheduler. No single method mattered. Beyond that, five periodic tasks read
every lease, every tick logged every task's progress, and each decision cost time in proportion to the uncommitted grants.

## Roofline

A lease is 2 KB of JSON in, 1.1 KB written to the log and parsed again, and 0.5 KB out. Replicas use only the first compiler
([why](coordinator-cold-start.md)), under which Jackson takes about 0.3 µs for a field, so its 130 fields cost about 50 µs. An HTTPS request
costs 300 to 600 µs, whatever it holds. So requests must carry several leases, and 20,000 a second on two cores leaves 50 µs for all the rest.

## Design

- **Exchange.** A worker has one request in progress, with the results and free slots that have accumulated. Nothing waits for a batch, so a small
  farm has its old latency, and batches grow when the leader is slow. On a worker with 16 slots or more, a result that waited for its sightings
  gets 200 ms to join an exchange.
- **No long poll for slots.** A held exchange would block the other slots' results. The leader remembers a slot without a task for 5 s, and
  names it in the reply to the heartbeat, which is a long poll already. An idle worker sends about two exchanges in 5 s, with any number of slots.
- **Rounds.** The scheduler decides all waiting requests at once, and starts the next round after that commit. A seed's result creates no job,
  so it shares the commit with the next lease.
- **Liveness.** Progress and omissions of tasks stay in the leader's memory, and a new leader restarts their timeouts. A tick still logs each
  worker's contact. Keeping that in memory too would give a dead worker 60 s more at each change of leader, which P4 and the record checker forbid,
  and would save only 625 small records a second.
- **An index** of the leases by campaign, request and slot replaces the scans. Results find their leases in it without the state's lock.
- **Threads.** Heartbeats, exchanges, offers and replays run on one thread for each core. With up to 256 runnable threads, the kernel gave the
  scheduler and the thread that applies the log too little time, and a commit took 60 to 120 ms on a leader that was 80% busy.
- **The record checker** splits an exchange into the lease requests and reports that it already knew, so every rule applies unchanged. Each of
  its tests of a violation also runs on the record converted to exchanges.
  A drill with 256 dead workers then showed that it lacked an older rule: a drain takes back a silent worker's seeds after 10 s. It now applies
  that limit where a heartbeat's reply shows that the campaign had stopped fuzzing.

## Measurements

Three replicas with TLS on an idle 32-core virtual machine, and 500 simulated workers of 32 slots. The changes within a row were not measured apart.

| flood, leader on 4 cores | seed's mean time | busy slots | lease p50, p99 | acknowledgement p99 | runs |
| --- | --- | --- | --- | --- | --- |
| exchanges, rounds, index (71bc0343) | 10 s | 94.0% | 490, 1,642 ms | 2.2 s | 1 |
| | 3 s | 78.7% | 713, 1,808 ms | 1.4 s | 1 |
| and the small pool, one commit, no lock for results, heartbeats every 1.6 s instead of 0.8 s (768627fe) | 10 s | 98.5% to 98.9% | 18 to 44, 574 to 739 ms | 0.42 to 0.52 s | 3 |
| | 3 s | 82.1% | 573, 1,520 ms | 0.94 s | 1 |

With seeds of 3 s the leader uses only 3 of its 4 cores, and a commit takes 106 ms. The cause was not isolated; the scheduler and the thread that
applies the log still share the state's lock.

Old (dfdad1cf) and new alternately, three runs each, with replicas on 2 cores and the two scenarios side by side:

| | old | new |
| --- | --- | --- |
| leases a second of 500 workers; old with 1 slot, new with 32 | 1,439, 1,592, 1,991 | 6,689, 10,334, 10,968 |
| flood of 1,000 one-slot workers: acknowledgement p99 | 2.2, 1.3, 0.66 s | 1.2, 0.37, 0.47 s |
| the same: lease p99 | 0.95, 1.2, 0.92 s | 1.1, 0.44, 0.41 s |

The first new run shared its host with other load. The generator of the one-slot workers was rewritten in between.

**20,000 leases a second is missed.** At 10,751, a lease costs 167 µs: 22% to parse the request, 14% to parse the log, 10% to write JSON, 8% to apply
the rules, 10% for collection, 7% for TLS, 6% for Raft, and 5% to decide. With the optimizing compiler and 50 s of warm-up it was 14,529, and a cold
flood was worse (acknowledgement p99 2.7 s), so it stays off. The next steps would be a binary form of the two frequent commands, and omitting
coverage bits that the leader has, which are two thirds of a request.

**Snapshots.** A flood's 16,000 slots hold 17 MB of leases. Verifying them took 0.7 s of each snapshot, during which nothing is applied. They are
commands that have already been parsed, so the verification now skips them.

**Failover.** The worst first reply after SIGSTOP took 1.7 and 1.9 s in two runs. After SIGKILL it took 1.9 s, but 4.6 s in a run that killed the
leader 12 s after the workers' start, before most had a standby connection.

## Not built: seeds leased ahead

A slot could hold a range of seeds, and start the next without waiting. That would hide the leader's latency, and cut the exchanges to about one a
second for each worker. But an issued seed needs a result (P4), so the unstarted seeds of 16,000 slots would each cost a start in the drain, or
a new state in the documented ledger. A range that outlasts an outage would have hours of such seeds. Its findings would also be unknown until the worker returns, as those of
offline seeds are, so offline fuzzing stays.

## What failed

- The first version of the small pool buffered each write of a reply without consuming it. Replies above 32 KiB were corrupt. No
  existing test had one; the test for workers that stop reading found it.
- A slot that was granted a shrink just before an outage waited for its download until the leader returned, instead of fuzzing. It now returns the
  task after 30 s. Retests and comparisons still wait.
- On two cores, the JDK's HTTP client starts a thread for each reply, and the load generator was slower than the leader. Those runs measured nothing.
