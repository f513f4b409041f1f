# InstallationIT failed by chance

- **Found by:** repeating the demonstration on busy cores; 1 of 17 runs showed it
- **Symptom:** All three bugs had a confirmed minimal case, but the test required the anomaly name `read-skew`. That bug's
  case had three transactions and the title "read skew, proved as write skew", which is correct.
- **Cause:** Timing decides which sighting of a five-second campaign becomes a group's case, even with a fixed seed.
- **Fix:** The test accepts the bug's name in the case or in its group's title, and now requires the case to fail on a
  build that has only that bug. No cost.
- **Test:** `InstallationIT.runsDemonstrationFromRelocatedDistribution`; `FuzzIT` checks the exact names for a fixed finding

## The label, in 1 of 20 runs on busy cores

The only case of the lost update was a `witnessed` "append after read", because the one stored finding with a cycle reduced to a read skew.
That is correct too. The test now requires the best label that a case's proof permits. It requires `confirmed` and the bug's own name
for the findings of a fixed seed of the same campaign.
