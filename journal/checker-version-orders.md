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

## The rejected proof

The verifier had once said "a delete may explain the nil read of an rw edge". On a million random histories, f2a0127 gave that
message 75 times, each time on the cut and never on the whole history, and only where a session sent a statement before an
earlier one had its reply. A transaction's end was the reply to its last statement, not its latest reply. The cut dropped the
earlier reply, which made a committed deleter unknown. So the verifier was right. The same histories now give no rejection.
The original history was not available, so this may not be its cause.
