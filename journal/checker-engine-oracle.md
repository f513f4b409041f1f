# An oracle that executes correct engines

## Problem

Three false alarms passed the checker, the verifier and the exhaustive oracle together. All three encode the same definitions, and the verifier also uses the checker's code for outcomes and levels.
A verifier can show that a proof follows from the rules, but not that the rules are right. The two earlier generators of valid histories had no lock waits, and their serializable level validated every read
against every writer, which is more than serializable snapshot isolation does.

## Decision

| option | result |
| --- | --- |
| a second implementation of outcomes and levels in the verifier | not built: it would repeat the assumptions, and none of the three bugs was in the shared code |
| longer campaigns on the stand-in | one sighting in 148 million transactions |
| execute small engines, which know nothing of anomalies | chosen: about 2 ms for a history |

`checker.engine` has a locking, an optimistic and a multi-version engine, in nine configurations. Each run draws among the behaviors that the protocol permits: tombstones or row counts, lagging snapshots,
scans in another order than their reply, locks that a rollback or a mismatch releases, late unknown commits, and delayed requests and replies. Serializable snapshot isolation tracks only the writer of the next version,
and only if it is serializable.

The verifier needs its own test, because a shrink reuses proofs without the checker. It gets every proof of a check of `strict-serializable` with the weaker levels erased. Each is false for the real history.

## Results

| rule | histories that showed it before its fix |
| --- | --- |
| [a scan is read at once](bug-proofs-3.md) | 83 of 4,000 of locking read committed |
| [a weaker witness has real-time order](bug-proofs-2.md) | 6 of 40,000 of multi-version serializable |
| [a blind delete is a version beside a weaker insert](bug-delete-beside-weaker-insert.md) | 7 of the same 40,000 |
| new: the verifier orders a blind delete under snapshot isolation | 4 of 36,000 of all configurations |
| new: [a reinsertion after an own delete](bug-reinsertion-excuse.md) | 1 of 360,000 of all configurations |
| new: the verifier takes the ww edge from a blind delete for a write conflict, and so misses that a weaker writer excuses the cycle | 1 of 1,008,000, which gave no false alarm of the checker |

A further 198,000 histories, with delayed requests and replies, showed nothing. CI runs 9,360 histories, too few for the rare rules, so each of those also has a fixed example.

## A wrong engine

The first multi-version engine let a transaction insert over a row that had come and gone before it began, if its snapshot lagged. The checker excuses that only for a row within the transaction's lifetime.
Two committed writers of one key of which neither saw the other violate snapshot isolation as the manual defines it, so the engine was changed and not the rule.
