# proofs-7: a 1-minimal case had a removal that failed

- **Found by:** an independent model tester.
- **Showed as:** `APPEND x; GET x; COMMIT` was published as 1-minimal, although its `COMMIT` always got an error reply without the `GET`.
- **Cause:** `RemovalCheck` skipped each removal that left an anomaly's case without a read. Such a schedule has no anomaly, but the claim concerns failures of any type.
- **Fix:** the exception is deleted.
- **Cost:** the replays of one or two more removals, for a case with a single read.
- **Test:** `ClaimsTest.removalThatLeavesNoReadIsReplayed`.
