# A replaced baseline was deleted at once

- **Found by:** An independent model tester.
- **Symptom:** After a mistaken `accept`, the former baseline was deleted within seconds, although that night had replayed on it.
- **Cause:** Only an upload or a submission renewed a bundle.
- **Fix:** `RetentionPolicy` keeps every bundle that a campaign which ended within the period had as its build, its baseline or a waived build, or
  replayed on. It derives that from the stored campaigns, so it also holds for earlier data.
- **Test:** `RetentionPolicyTest.replacedBaselineStaysForThePeriodAfterItsLastUse`.
- **Cost:** A build stays for one period after its waiver ends.
