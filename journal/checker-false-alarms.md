# Looking for false alarms

## Problem

A checker that agrees with its own oracle can still be wrong about real databases, if both share a wrong assumption. The
oracle (`Oracle`, all commit orders of up to five transactions) had found nothing in 128,000 verdicts. It assumed, as the
checker did, that a delete is always a write.

## What was tried

**A second generator that is correct by construction** (`CorrectDatabaseRun`): a multi-version store with row locks that
takes every freedom that SQL databases take. A delete of an absent row does nothing and locks nothing, an insert and a delete
of one row leave no trace, a snapshot may start late, unknown commits land late or never, and values may repeat. It needs no
oracle, so its runs have up to 512 steps. On 40,000 runs per level:

| level | false alarms before | cause | after |
| --- | --- | --- | --- |
| read committed | 481 | T deletes an absent key, another transaction inserts it, T reads it: reported as `internal` | 0 |
| snapshot isolation | 55 | T reads nil and deletes the key, which counted as a write conflict. A legal write skew became `read-skew` | 0 |
| serializable | 0 | | 0 |

Options for the first: drop the check after a delete, which loses a real class of bugs; or keep it where it is provable
(chosen). If T wrote a value before its delete, it holds the row, so the read is `internal` at every level. Otherwise it is
`read-after-delete`, which only models without phantoms forbid. The cost: the oracle, for which a delete is a write, now finds
17 of 911 invalid read committed histories with deletes unreported.

**Reading the Jepsen reader for silent misreads.** Two were possible, and both are now errors: a set as a read result was
taken as a list in its printed order, and two overlapping operations of one process were paired wrongly, which invents
real-time edges. 500,000 mutated files gave no crash and no proof that the verifier rejected.

**Cutting a finding at the end of its proof.** This was a lost finding, not a false alarm. If an uncited transaction had
deleted a cited key and its `COMMIT` was still waiting for `-ABORTED` at the cut, it became unknown and explained the nil read.
The verifier then rejected a true proof. A million random histories never had this shape; it was found by reading. The cut now
waits for such transactions.

**Running Elle on the oracle's histories**, 36,153 verdicts under four models, with the oracle as the referee:

| | lists | registers |
| --- | --- | --- |
| invalid, and both report it | 2,474 | 922 |
| invalid, and only isofarm reports it | 30 | 41 |
| invalid, and only Elle reports it | 34, all with an unknown transaction | 0 |
| invalid, and neither reports it | 3 | 47 |
| valid, and Elle reports an anomaly | 289, all at read committed | 0 |
| valid, and isofarm reports an anomaly | 0 | 0 |

Elle's 289 come from its assumption that an append takes effect when it is issued. The simulated store applies appends at
commit, so a transaction sees its own element in a position that it does not keep. Following Elle would detect a lost append at
read committed in a few more histories, and would raise false alarms on any store with merge operators. The checker therefore
strips a reader's own appends before it compares lists.

## A wrong guess

Elle reports `G2-item-realtime` on `huge-scc`, and the checker did not. The history has unknown transactions, so
the first explanation was the rule on unknown outcomes. Running Elle showed a cycle of 162 committed transactions. The real
cause was the search bound; see [checker-cycle-search.md](checker-cycle-search.md).

## What is still missed

Without unknown outcomes, the checker missed none of 28,233 invalid list verdicts under serializable and strict serializable,
and 36 of 12,391 under snapshot isolation. The smallest of those has two writers of one key whose order no read shows.

The smallest miss with deletes was a lost update in which one transaction deletes and reinserts the key. A delete that its own
committed transaction overwrites is no committed state, so it no longer explains a nil read. That reduced the misses with deletes
under serializable from 25 to 11 of 174.

The rest need a case analysis over version orders, and then there is no single cycle of observed edges to show.
That was not built. Two further rules were considered and not measured: ordering blind register writes by real time under strict
models, and ignoring a delete that began after the reader ended. The second makes a formally serializable history invalid, and
a campaign gets much of its effect from checking growing prefixes.
