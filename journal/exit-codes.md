# When a campaign may exit 0

**Problem.** CI reads only the exit code. A wrong 0 hides a bug or a night that tested nothing; a frequent
3 teaches people to ignore it. The interface requires floors and a threshold but gives no values, and does
not say what `--fail-on` does with findings that have no group yet.

**Pending findings.** A finding gets its group only when its case is published, but its proof is already
verified. Options:

1. Ignore it. A rare bug found in the last minute would give exit 0. Rejected.
2. Always exit 1. With `--fail-on new`, one unfinished duplicate of a known bug would be reported as a new
   bug. Rejected: the reason would be false.
3. Attribute it to a group with the same signature. Two bugs can share a signature, so this can hide one.
   Rejected.
4. Exit 1 if no failing group has its anomaly type, since it is then certainly new, and otherwise 3. Chosen.

**`--fail-on`.** The values could be a scale (`regressed` includes `new`, or the reverse) or literal. Both
scales are plausible, so either would surprise half of the users. Each value selects exactly the status
that it names, and values combine with a comma.

**Groups that lack a control.** A group is `inconclusive` when its case is absent on the new build but no old
build is available. Counting that as 3 would make every night after a fix inconclusive for a team that ships
no bundles. Only a retest that diverged or did not finish gives 3.

**Floors.** They must be far from what a healthy campaign gives, because they exist to catch a target that
aborts everything or a farm that lost most of its work.

The floors are 10% of transactions committed and 80% of issued seeds completed. They were chosen before any
measurement, and checked afterwards against one short campaign each (3 to 20 s, default search settings):

| target | commit rate | seeds completed |
| --- | --- | --- |
| stand-in, five configurations over the three engines | 82% to 89% | all |
| RocksDB TransactionDB | 82% | all |
| RocksDB OptimisticTransactionDB | 85% | all |
| SQLite, which aborts a writer while another is open | 66%; 39% in a later 60 s campaign | all |

**Known gap.** Both floors are shares, not amounts. With six campaigns on four slots, one of them completed a
single seed of 272 transactions in 40 s and exited 0. No absolute floor fits both a target that takes 100 ms a
statement and one that takes 20 us, so the verdict states the amounts instead. `run --duration 1ms` exits 0 after
one seed of 25 transactions, and `--duration 0` exits 3. Both agree with the interface, which defines its floors as shares.

The target-failure threshold (half of the runs) was not derived from a measurement. A run that ends in a crash
is still checked up to the crash, so crashes cost coverage only when most runs end early.

## Positive evidence

Outside checks of f2a0127 got exit 0 from a build that aborted every writer, one whose scans all failed, one that
committed once in a campaign, and one whose reads never saw a commit. The commit rate missed all four: readers alone
are over 10% of the transactions, and a share says nothing about one commit. The known gap above was therefore a wrong
answer, and so was the crash threshold. Crashes are now failures, and pending findings have groups.

One counter covers the four. An operation is *effective* if its transaction committed and it wrote, or it returned data
before its transaction's first write, which must then be another's commit. That needs no record of keys or values.

- Each verb that was sent 100 times must be effective in 2% of them. The first sample size, 200, let a build pass whose
  deletes all abort: a run of 8,000 operations has fewer deletes. With 100, none of 200 runs of 10 to 2,000 operations on
  a working map is inconclusive.
- A campaign needs 25 effective writes and 25 effective reads. A run of 500 operations has them, which is about a minute
  at 100 ms a statement. A single `fuzz` or `proxy` run has no such floor, because a user may ask for ten operations.
- A seed that failed five times rules out exit 0. With only the 80% floor, a client command that failed on a tenth of
  its seeds passed.

Counting only reads of keys that were known to be committed was considered, for client programs that read only absent
keys on purpose. It needs an ordered set of all keys on the hot path, and was not built.

The exported Python script has no checker. It exits 0 only after 20 runs without a crash, an error reply or a value that
no live transaction wrote, in most of which the same transactions, run serially under another key prefix, give exactly
the replies of a map. One run would miss a crash in 30% of the conflicts 7 times in 10; 20 miss it once in 1,250.

## Keys that are unreadable after a restart

A shim that, after a restart, aborted or disconnected at every access to an older key passed a campaign with 16 to 21 kills:
the recovery probe and each fault round use new keys, and the audit ends silently after five retries.

| option | result |
| --- | --- |
| count a `GET` as effective only if its key is older than a kill | built first. Exit code 3 without a case, and 0 if only some keys are refused |
| an exhausted audit is a failure | not built: the workload's open transactions, or random aborts, exhaust it too |
| `await-recovery` after a failed transaction closes the other sessions and repeats that transaction until the recovery timeout | built, but by argument it accuses a target that refuses large transactions |
| the same with each operation alone | chosen |

The step replaced the audit's sleeps of up to 3.1 s and the counting rule. A quarter of the audits also write their keys and roll
back, because a stale lock may refuse only writers. A server that refused writes to a fifth of its old keys got a case of 2
operations. Servers that refuse old keys for 1.5 s, or abort 30% of all commits and every transaction of over 8 keys, exit 0. A write
that is refused only at `COMMIT` is not found.

Reduction at first lost such findings. It kept one wait for each fault, and the cuts of a hang dropped the writer of the key.

## Writes without effect

A proof has replaced this rule; see lost-writes.md.

At `read-committed`, every read after an ignored `DELETE` is a permitted stale read, and the oracle accepts the history. A proof would
be a false alarm on a lagging replica, so this is an evidence rule: on a run's first 20,000 steps, 2% of the reads that follow an
acknowledged `DELETE` or overwrite must see it. A server that ignores deletes now exits 3 (72 of 72 reads were stale), and one that lags
by three commits exits 0. One that ignores only some deletes still passes at that model; at `serializable` a tenth gave cycles.
