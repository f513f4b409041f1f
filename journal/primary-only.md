# Following a refusal to the primary

## Problem

Every node had to accept writes. A database with one primary needed a relay in its shim, which hid its replicas from every read.

## Options

| option | result |
| --- | --- |
| a new error class | not built: the checker, the verifier, the exports and four shim libraries would each have to learn that it means a rollback |
| the reason `NOTPRIMARY` of `-ABORTED` | chosen. Stored histories keep their format |
| only the generator follows | not built: audits, `doctor`, the proxy and replays on a cluster with another primary would each need the same logic |
| the driver routes each transaction | rejected: a session that writes on the primary and then reads on a lagging replica violates session order by isofarm's doing |
| the driver moves the session for good, and the generator avoids known refusals | chosen. Most `connect` steps then name the node that served the session, and read-only transactions stay on replicas |

The first version did not use earlier refusals in the driver. With a replica that refuses only the first write, every new session lost a transaction, and `doctor`
failed. During a disruption the earlier refusals are still ignored, so that a second node that accepts writes gets some.

The first version also let any session try the other nodes in turn. One that had written on a deposed primary could then read on a lagging replica, which is a false alarm under
a model with session order. A session that has committed now moves only to the node of the latest committed write, and never during a disruption.

A kill of a session's first node closes it even after a move, because the history says that it ended. It would otherwise keep its locks on the primary.

## PostgreSQL

A copy of the cleanly stopped template is a valid base backup, so a standby starts as fast as a primary. The example uses `synchronous_commit=on`. With
`remote_apply`, a standby's reader delays the replay of a task's lock and so every commit; cancelling that reader closes its connection. Both would be reported.

## Not done

- A moved session's steps still name its first node.
- A standby of PostgreSQL is never promoted.
- The audit of acknowledged writes reads from the primary, so only read-only transactions can show what a replica lacks.
