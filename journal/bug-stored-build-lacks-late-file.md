# A stored build lacked a data file that its target opens late

**Found** earlier; the known issues do not say by whom.

**Symptom.** A server without `bundle` read a table with a computed name at its first `DELETE`, and crashed through it. After `accept`, a rebuild exited with 1: the stored copy had no table, and so no crash.

**Cause.** The recording sees only a start and two transactions. The copy of the tested build gets links to all other data, but a waived build got none, since today's file could give it today's bug.

| Option | Why not, or why |
| --- | --- |
| Link today's files | A changed table then passes as an old bug. |
| Hash all data files at the submission | Exact, but the manifest is part of the build's id, so each log file would make a new build. |
| Link them only if the build's own case needs them | A changed table that widens that bug passes. It also needs a second open build for each comparison. |
| **Copy the files whose inode has not changed since the submission** | Chosen. Those are the files that the campaign ran with. A link would follow the next installation while a worker keeps the build open. |
| **Let an absence count only if the stored build still fails its own case** | Chosen for the rest. It costs one replay if it does, and is run only if the waived campaign has a reliable case in the same group. |

A renamed directory keeps the times of its files. So a directory that the copy lacks must be unchanged itself, and nothing is copied if a recorded file differs although it is older than the submission.
Files that look secret are left out.

**On the real programs,** one run each, with a table that causes a lost update. The exit code 1 before the fix was measured with the crash.

| Second night | Exit code |
| --- | --- |
| The table is untouched. | 0 |
| It was rewritten with equal content. | 3 |
| It was rewritten to add the bug. | 1 |

With the crash, the groups had the same three results, but that target did too little work for exit code 0.

**Left.** A rewritten file gives exit code 3, as in the last release, or 1 if the waived campaign missed the bug. Nothing records its old content, so that night looks like one whose file adds the bug.

**Two false passes followed.**

- A model tester installed a staged directory by `mv`. Its recorded file was equal, and its table, which widened an accepted bug, was older than the submission. The stored build got that table, and the exit code was 0.
  A renaming changes a directory and its parent, so no file is now copied from a directory of which both have changed. A change time that differs from the modification time would be a narrower sign, but the next log file erases it.
  This has a cost, which a second tester showed: a rebuild that replaces the program and adds a log to the parent gives a muted bug exit code 3. Inode numbers would tell the two apart, but the manifest is a part of the build's id.
  The test is `storedBuildGetsNoDataOfARenamedDirectoryWithEqualRecordedFiles`.
- An unopened file that the manifest lists by its hash is linked, and a worker that kept the build open read its next version. The check for changed files after each task now covers these links, so the task is repeated without the file.
  A copy would also have duplicated secret and very large files. The test is `openCopyNoticesTheReplacementOfALinkedFile`.

**The working directory itself is not checked,** and neither are those above it. A model tester staged a version with equal code and another table, and installed it by `mv`. That was the bug renamed-working-directory.
It is a regression of this fix: the same nights gave exit code 1 before it, and 0 with it.
The rule for subdirectories would withhold all late data whenever the working directory and its parent have each gained an entry, which is the usual case.
[Digests in the submission](bug-renamed-working-directory.md) have since replaced all these rules on times. What stays open is a file whose content has changed, which is stored nowhere.

**Tests.** `ImplicitBundleTest.storedBuildGetsOnlyTheUnrecordedDataOfItsSubmission`, and `CompareTaskTest.absenceCountsOnlyIfTheStoredBuildStillFailsItsOwnCase`.
