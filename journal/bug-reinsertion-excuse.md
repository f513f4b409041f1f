# The excuse for a reinsertion was too wide and too narrow

A transaction that inserts a key after a concurrent insert and delete is [checked as read committed](sql-row-counts.md).

- **Too wide, found by a model's review of the design:** that held under serializable models too, on all the transaction's keys, and after any range delete. A campaign then passed its anomalies, and `check` exited with 3.
  The excuse is a missing write conflict, which serializability does not rest on. Under those models it now needs a weaker writer of the key, whose conflicts an engine need not track.
  An anomaly that the excuse may cover under a weaker model is attributed to a serializable one. One example in `examples.txt` had expected such a history to be strictly serializable, although it has no serial order.
  `OperationEffectsTest` now has it under snapshot isolation.
- **Too narrow, found by the [engine oracle](checker-engine-oracle.md) in 1 of 360,000 histories:** if the transaction had itself deleted the absent key before it inserted it, it counted as the row's deleter, and
  got a false `no-valid-order` under snapshot isolation. Its inserts are now judged before its own deletes are applied.
- **Test:** `OperationEffectsTest`.
- **Cost.** None is known. The checker was not timed for this change alone.
