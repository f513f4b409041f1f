# `junit.xml` passed a build that exited with 1

- **Found by:** An independent model tester.
- **Symptom:** After its findings were deleted or archived, a retry of a rejected build exited 1, but every test in `junit.xml` passed.
- **Cause:** The test `campaign` passed at exit code 1, and relied on a group's test to fail. Such a build has no group.
- **Fix:** `campaign` fails if no group does.
- **Test:** `ReportWriterTest.junitXmlFailsABuildThatNoGroupRejects`.
- **Cost:** None.
