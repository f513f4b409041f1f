# Limits of a correct target

## Problem

Build-ups send transactions of up to 45,000 operations. A correct server failed the night if it refused more than 1,000 writes
(`error-reply`), accepted 20 connections (`crash`), needed 2 ms a row to commit (`hang`), or sent a message before closing an idle
connection (`error-reply`).

## Sizes

| option | result |
| --- | --- |
| `target.limits` alone | the default would still give a false alarm |
| probe each size in the set-up check | not built: 45,000 writes take 75 minutes at 100 ms a statement. A probe also cannot tell a limit from a defect at a threshold, and replays on other workers would need its result |
| bound each of the workload's generators | not built: sizes arise in padding, bulk loads, key spellings, lists and scans |
| **judge the error when it occurs, from the run's steps; guard the workload in one place** | chosen |

With declared sizes the judgment is exact. Without them it needs two signs: the text names a limit, and the transaction is not
small. Either sign alone would hide defects: "page is corrupt" in a large transaction, or a leak that makes every transaction "too
large". The sizes of a small transaction are a judgment, not a measurement. An error with only a code remains a failure until its
limit is declared. A server with undeclared limits of 100 writes, 128-byte keys, 1,000-byte values, 100 rows and 12 open
transactions passed a campaign with 864 refusals, all of which the report counts.

## Timeouts

The timeout grows by 10 ms for each operation of the largest open transaction. It does so for every request, since a
single-threaded server answers no `PING` during the commit. The sum over all sessions was rejected, because it delays the
detection of every ordinary hang. A first version also required a suspension of isofarm to cover half of the longer timeout, and
a suspension of 3 s then gave a hang; it is compared with `statement_timeout` again.

Connections are probed: see [session-limit-probe.md](session-limit-probe.md).
