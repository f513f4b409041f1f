# Transactions at several levels in one run

## Problem

Every transaction of a run had one `BEGIN`. A weaker writer that bypasses conflict detection, or a level that leaks into
its session's next transaction, could not show.

## Which transaction is the weaker one

| option | result |
| --- | --- |
| compare each level with the strongest in the history | rejected: a cut or a removal that drops the last strong transaction would check the weak ones against the campaign's model, a false alarm |
| pass the campaign's level to every check | rejected: `check FILE --model M` would change its meaning, and every caller with it |
| a fifth component of `Request` | rejected: the step log, the codec and several edits rebuild requests from their fields, and one omission is a false alarm |
| the transaction's own model in the second argument of its `BEGIN`, not sent | chosen |

## Which levels a target has

A new feature name would have reached no existing shim. The protocol already requires `-ERR` for an unsupported level, so a
run tries each weaker level until it is refused. A shim that appends by a read and a write loses appends at read committed,
which its author may not consider a bug, so read committed transactions never append.

## Adya's rule is too strong

It counts every rw edge out of a serializable transaction. PostgreSQL tracks conflicts only among serializable transactions.
Worse, an edge between two of them can vanish: T1 reads a row, a read committed transaction updates it, and T2's later update
no longer meets T1's lock. Requiring serializable vertices is therefore not enough. Under a serializable model, a key with a
weaker writer gives no rw edge, and a second pass checks snapshot isolation on the keys around it.

An edge flag in one graph was the alternative. The type byte was full, and the saturation would have needed the flag too.
The cost of the exception, against an oracle with Adya's rule: 5.7% of the invalid histories are missed under `serializable`,
and 2.1% under `snapshot-isolation`, which has no exception.

## The exception was too wide

It held for the whole history, so one read committed update of a key hid a write skew that had committed long before. A weaker
version can hide an edge only if it lies between the version that was read and the one that overwrote it.

| option | result |
| --- | --- |
| a time limit on each read's rw edges, in the inference | not built: the relay sets and the saturation would each need it |
| a third pass on the keys around a weaker writer | not built: it lacks the third key of a longer cycle |
| Adya's rule first; discard the proofs with an edge that may be hidden, and only then repeat the check with the old exception | chosen. A target whose weaker writers hide nothing pays for one pass |

The oracle's miss rate under `serializable` moved only from 5.7% to 5.1% (15 of 292): in histories of five transactions, a weaker
writer is nearly always concurrent. The gain is in long histories with reused keys.

That rule first gave **confirmed false alarms**: 2 sightings in 7 million transactions on the correct serializable stand-in, which the oracle's short
histories had not shown. It dated the version that was read by the latest of its possible sources, and a weaker writer's own intermediate write
(`DELETE y; PUT y 2`, or a first `PUT` of the old value) was one of them. An exemption must hold for every possible source, so the latest was the wrong
end. Now each source must be that writer or begin after its end, and a read of an absent key is always exempt. All 16 false cases pass, and two examples cover it.

## Aim

With each transaction of 4% of the rounds weaker at 35%, 4 of 12 mutants that need a read committed peer were proved within
20,000 statements. A weaker transaction's own decisions are hardly checked, so it is now mostly the round's first committer.
