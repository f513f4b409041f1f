# The phantom of a new `SCAN` passed as an old write skew

- **Found by:** an independent model tester.
- **Symptom:** The accepted build had a write skew and no scans. A build that added scans with a phantom exited with 0.
- **Cause:** [The comparison](bug-gained-feature.md) replaced the scans by gets, which reached the old bug.
- **Fix:** `PhantomExperiment` first commits the rows that the scans missed. If the tested build then aborts or blocks the schedule with scans in 8 of 8 replays, and fails the one with gets in 8 of 8, its scans have a protection and a bug of their own.
- **On the real programs:** With scans that protect only their returned rows, the exit code went from 0 to 1. With correct scans it stays 0. The stand-in with `write-skew` and `phantom` already gave 1, through a cycle of three transactions.
- **Options:** Exit code 3 for every replaced scan would block each build that adds a feature beside an old bug.
- **Test:** `PhantomExperimentTest`.
- **Left:** If neither gets nor scans are validated, the build still passes. It gives the same replies as a build whose one old bug is that it validates no read, so no experiment can tell them apart. The phantom fails the gate once the old bug is fixed.

## Why the rest has no fix

Take two programs. In one, gets and scans share a validation that is switched off. In the other, the gets have that old bug, and the added scans have a second one: they never call it.
Both give the same reply to every request, and both have the same accepted build. The gate sees only replies, so it gives both one exit code. The first must pass, since an old bug is not
`introduced` by a gained feature, and the second must fail. Exit code 3 for both would block every build that adds a statement beside an old bug.
`PhantomExperimentTest` has both expectations for one set of replies, and the second is expected to fail.

## Cost

Up to 16 more replays in a comparison that has replaced a scan.
