# The exact check of a small round

## Problem

A read that several writes explain gave no edge. The checker missed 31 to 41% of the oracle's invalid histories with mixed
writes, and up to 14% of those with deletes and scans.

## What a proof is

A valid history stays valid without some reads, and without the writes that cannot have contributed to the others. A set of
operations that is closed in this sense and has no valid order is a proof. It fits the existing `observations`, so storage,
cuts and reduction needed no change. The verifier checks the closure and enumerates commit orders and snapshots. The checker
searches events with memoization, so the two share no algorithm.

Proofs of known edges plus the undecided reads were the alternative. They would be shorter beside long lists, but need a new
format and code in every consumer.

One closure rule is not obvious. A delete of an absent key is no write conflict, so dropping another transaction's delete can
make the key present and invent a conflict. A cited delete therefore needs all deletes of its key.

A read to which a transaction with an unknown outcome may have contributed is dropped. That explains every remaining miss under
the serializable models.

## Where it runs

Only around undecided reads. On every small history it would also decide open version orders, and 1-minimality would then
remove the final reads that make a case a cycle, and with them the label `confirmed`.

| version | share of an in-process run's profile |
| --- | ---: |
| the 8 nearest conflicting transactions, always searched | 70% |
| large transactions are no neighbors | 67% |
| their decided scan rows lead to no neighbors either | 29% |
| the same, after clearing became frequent | 56% |
| first replay the observed commit order, and search only if that fails; keys with at most 64 accesses | 14% |

The guess was that the search would cost most. At first it cost 2%, and finding the neighbors of wide scans 62%.

## Mistakes that tests found

- Minimizing under the checked model attributed a serializability violation to `strict-serializable`, because real-time order
  replaced a read. The weakest violated model is now found first.
- The mutation test accepted proofs with one operation removed, which showed that they were not minimal: a write that only a
  removed read had needed stayed.

## Not built

A delete that begins after a reader has ended cannot really explain its nil read. Using that would replace the check by
segments, but would reject histories that are formally serializable.
