# A branch was the first bad build of a bug that its baseline has

- **Found by:** an independent model tester.
- **Symptom:** One report said `introduced: false`, and named the branch as `first_bad_build`.
- **Cause:** The range covered only campaigns, and a named baseline has none.
- **Fix:** If the named baseline has the group and no good build is known, it is the first bad build.
- **What failed:** The first version also changed stored reports of formats 4 and 5, which `ReleasedDataTest` caught. They keep their value.
- **Test:** `MutingScopeTest.branchIsNotTheFirstBadBuildOfABugThatItsBaselineHas`.
- **Cost:** None. Stored reports keep their values.
