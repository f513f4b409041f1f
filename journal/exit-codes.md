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
