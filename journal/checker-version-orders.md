# Forced version orders

## Problem

The checker ordered two register writes only if the second writer had read the first. It passed a session that writes 1,
writes 2 and reads 1, and a reader that takes one key from each of two blind writers. Against the oracle it missed 2.2% of
invalid register histories under serializable and 7.8% under strict serializable. With forced orders it misses 0.5% and 0.4%.

Forcing an order needs reachability in a graph that grows. The budget was ten times Elle's speed: about 0.8 s on top of the
old 1.0 s for 500,000 register operations.

## Options

Checking time for that file on a loaded machine, where the old checker took 0.25 s:

| design | s |
| --- | --- |
| rounds: sort the graph, sweep 64 sources at a time, add the edges. The requested model, then the strongest one | 3.0 + 2.1 |
| a worklist over ancestor bit sets in a window of one order, with one graph for all models and the strongest model first | 1.7-1.9 |
| skipping versions that are known to precede, and letting the sort replace the component search | 1.5-1.7 |
| a second round only after a backward edge that is longer than a window | 1.2-1.3 (0.95 when idle) |

Rounds had a flat profile and a long tail. Under serializable they added 200,000, 139,000, 68,000, 31,000 and 14,000 edges at
0.3 s each, and had not converged after seven. Under strict serializable they added 172,000, 8,550, 654, 31 and 1. So the
strongest model is the cheapest, and it decides all others if it holds. The parts of the second row were not timed separately.

A wrong guess: that sorting by completion time would explain every read of a serializable store, and end the work at once. A
commit takes effect before its reply, so with 32 sessions some read always disagrees. The test stays for short histories.

Not built: AWDIT's vector clocks, which need session order in the graph, and so do not serve plain serializability; and the
full closure, which is quadratic.

The cost in a campaign is nothing at 20 steps, and a factor of 1.1 to 1.4 from 200 steps on, which is at most 0.3 microseconds
a step. Before the JIT compiler has settled, a flood took up to twice as long.

## Names and proofs

Two contradictory orders form a cycle of ww edges, which would be named a dirty write although read committed allows the
history. Such a cycle is restated with the stale read that causes it. Derivation runs only outside the transactions of other
anomalies, since a contradiction forces every order. A flood of 591 lost updates gained one sighting.

## Repeated values and mixed writes

A read gives edges if one transaction alone can have produced it. The correct-by-construction store found one false alarm in
this rule within 2,000 runs: a delete and then an append do not determine the value at read committed, because the delete may
find no row, and the append may extend a concurrent insert. That case is now `append-after-delete`, from snapshot isolation on.

Blind appends on a mixed key are identified only by their suffix, so a third of invalid mixed histories get no proof. `check`
therefore replays such keys in the order that it found. Without a test for overlapping writers it still passed 12% of the
invalid histories under snapshot isolation, and with it 0.8%. An exact check of small rounds was not built.

## Stale nil reads of deleted keys

Any delete of a key left its nil reads to the exact check, which gives up on a key with over 64 accesses, more than 8 deleters or one
unknown outcome. Fault rounds have all three. Under a real-time model a delete cannot explain the read if it ended before a write
began that precedes the read, or if it began after the reader ended. Two prefix maxima for each key decide that.

The rw edge holds only under real-time order, so in the graph it could close a cycle that is attributed to a weaker model. It is
reported directly as a cycle with the real-time edge. A new anomaly name was the alternative; this one keeps its signature when
reduction removes the deletes. The verifier accepts such an edge only in a cycle with a real-time edge. `lost-commit` now also ignores
deletes that began after the read. An earlier delete with an unknown outcome still explains every nil read.

The oracle disagreed at seed 4,929 of the mixed writes: it let a delete with an unknown outcome commit before a reader that had ended
before the delete began. The oracle was wrong, and now orders unknown transactions after their predecessors too.

## The rejected proof

The verifier had once said "a delete may explain the nil read of an rw edge". On a million random histories, f2a0127 gave that
message 75 times, each time on the cut and never on the whole history, and only where a session sent a statement before an
earlier one had its reply. A transaction's end was the reply to its last statement, not its latest reply. The cut dropped the
earlier reply, which made a committed deleter unknown. So the verifier was right. The same histories now give no rejection.
The original history was not available, so this may not be its cause.

## Time against f2a0127, extreme shapes, and misses by model

Each time is a cold process, from its start to its exit: the median and range of three runs. It includes deciding every other
model. Elle is commit `ccdee6f`, compiled ahead of time, with an 8 GB heap and `:wfr-keys? true`. Its times come from a separate
run on files with the same parameters, in which it alternated with isofarm f2a0127; f2a0127 also alternated with this version.

The first four files are Jepsen EDN from a simulated multi-version store: 500,000 operations, 32 sessions, and 1,000 active keys
with Zipf exponent 0.8. `huge-scc` is the file of that name in Elle's repository, with 25,531 operations, checked under
`strict-serializable`.

| history | isofarm, s | of which checking, s | f2a0127, s | Elle, s | ratio to Elle |
| --- | --- | --- | --- | --- | --- |
| list-append, serializable | 1.46 (1.26-1.63) | 0.44 | 1.37 (1.16-1.50) | 22.8 (18.6-28.4) | 16 |
| list-append, snapshot isolation | 1.39 (1.38-1.59) | 0.39 | 1.28 (1.14-1.43) | 19.6 (17.7-32.7) | 14 |
| rw-register, serializable | 1.80 (1.76-1.95) | 0.95 | 1.15 (0.97-1.26) | 18.3 (16.6-28.8) | 10 |
| rw-register, read committed | 1.20 (1.11-1.43) | 0.39 | 1.02 (0.96-1.02) | | |
| `huge-scc` | 0.62 (0.59-0.66) | 0.10 | 0.53 (0.45-0.54) | 5.5 (5.1-5.9) | 9 |

Registers with blind writes pay for their forced version orders. In the PolySI format, which has no real-time order, checking the
third file takes 2.0 s, and 5.6 s if its transactions are shuffled and have no sessions (one run each).

Extreme shapes of a million transactions, built, checked under `strict-serializable` and verified, on 2 cores:

```sh
mvn -pl checker -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=ScaleTest -Disofarm.scale.transactions=1000000
```

| shape | s |
| --- | --- |
| a valid chain on one register | 1.1 |
| one cycle through every transaction | 8.8 |
| a cycle along five interleaved lists | 5.7 |
| every transaction reads the initial state of one register and writes it | 15.8 |
| one component of write skews that hides one G1c | 17.2 |

```sh
./isofarm fuzz CAMPAIGN --seed 1 --operations 50000 --out run
benchmarks/run checker --model snapshot-isolation run/history.jsonl
```

Microseconds per step for one check of a prefix of a run on the stand-in, in a warm JVM: the best round, since other load
doubles the times. The figures of f2a0127 from the same run are in parentheses.

| steps | correct engine | `lost-update` bug |
| --- | --- | --- |
| 20 | 0.12 (0.11) | 0.12 (0.12) |
| 200 | 0.11 (0.10) | 0.16 (0.12) |
| 2,000 | 0.60 (0.44) | 1.12 (0.93) |
| 20,000 | 0.60 (0.51) | 1.03 (0.72) |
| 78,000 | 0.85 (0.65) | 1.14 (0.92) |

| model | lists | lists with scans | registers | with deletes and scans | with repeated values | with mixed writes |
| --- | --- | --- | --- | --- | --- | --- |
| `read-committed` | 0.1% | 0.0% | 0.0% | 1.9% | 0.0% | 32% |
| `repeatable-read` | 1.1% | 1.4% | 0.5% | 4.6% | 0.8% | 41% |
| `snapshot-isolation` | 1.6% | 1.7% | 0.5% | 8.1% | 0.9% | 36% |
| `serializable` | 1.1% | 1.3% | 0.5% | 6.8% | 0.8% | 31% |
| `strong-session-snapshot-isolation` | 1.5% | 1.6% | 0.4% | 11.0% | 0.9% | 36% |
| `strong-session-serializable` | 1.1% | 1.3% | 0.4% | 9.7% | 0.8% | 32% |
| `strong-snapshot-isolation` | 1.5% | 1.6% | 0.4% | 13.8% | 1.0% | 36% |
| `strict-serializable` | 1.1% | 1.2% | 0.4% | 12.3% | 0.9% | 32% |
