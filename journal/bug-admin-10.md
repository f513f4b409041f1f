# The build of an unfixed case was deleted

- **Found by:** An independent model tester.
- **Symptom:** One bug stayed for six nights, and `replay ID` exited 2 with "unknown bundle" for one or two of their cases.
- **Cause:** Retention kept only the builds of the cases that the latest campaign had retested. That is a sample, and archiving leaves only a sample
  in memory.
- **Fix:** While a group is open, the builds of all its cases stay, except those of cases that are fixed themselves. So do the builds of later
  archived campaigns whose cases have left the memory, since their groups are no longer known. Without `bundle`, `replay ID` now also starts the
  stored build if the local files differ.
- **Test:** `RetentionPolicyTest.buildOfEachCaseStaysUntilItsGroupIsFixed`.
- **Cost:** A bug that gets a case in every night keeps every night's build until it is fixed, or its findings are deleted.
