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

## Measurements

@@MEASUREMENTS

## Not built: seeds leased ahead

A slot could hold a range of seeds, and start the next without waiting. That would hide the leader's latency, and cut the exchanges to about one a
second for each worker. But an issued seed needs a result (P4), so the unstarted seeds of 16,000 slots would each cost a start in the drain, or
a new state in the documented ledger. A range that outlasts an outage would have hours of such seeds. Its findings would also be unknown until the worker returns, as those of
offline seeds are, so offline fuzzing stays.

## What failed

- The first version of the small pool buffered each write of a reply without consuming it. Replies above 32 KiB were corrupt. No
  existing test had one; the test for workers that stop reading found it.
- On two cores, the JDK's HTTP client starts a thread for each reply, and the load generator was slower than the leader. Those runs measured nothing.
