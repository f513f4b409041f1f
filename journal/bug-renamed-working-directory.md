# A stored build got the data files of a renamed working directory

**Found** by a model tester. It is a regression of [the fix that gave stored builds their late data files](bug-stored-build-lacks-late-file.md).

**Symptom.** A version with equal code and another table was staged before the accepted campaign, and installed by `mv`. The stored build got the new table, so the added bug exited with 0.
On the other side, a rebuild that replaced the program and added a log made an untouched subdirectory look renamed, and a muted bug exited with 3.

**Cause.** The worker inferred from change times which files the campaign had run with. A renaming keeps the times of all files below it, and three rules for guessing it had not sufficed.
Times also say nothing on another machine, whose old file can be of any version.

| Option | Why not, or why |
| --- | --- |
| A fourth rule on times | A renamed working directory has the times of one that gained an entry, as its parent did. |
| Store the inode numbers of the directories | It tells those two apart. But the numbers differ on every other worker, and a fresh checkout still loses all late data. |
| Upload the files | It is exact even after an overwrite, but publishes files that the target may never open. |
| **Store a digest of each file's path and content with the submission, outside the build's id** | Chosen. It holds on any machine, and after a rewrite with equal content. All rules on times are deleted. |

A digest confirms a guess of its file. So a file that looks secret has none, and is left out as before. For a file that only its owner may read, the inode and its change time stand for the content.
The read token gets no digests.

A first version kept the digests in the campaign's header. Each archive repeats all earlier headers, so a year of nights with 2,000 files would have stored 1 GB of them.
They are now a separate part of the state, which enters no archive and is dropped with the campaign's bundle.

**On the real programs,** one run each:

| Second night | Before | After |
| --- | --- | --- |
| The working directory is renamed into place, and its table adds a bug. | 0 | 3 |
| A subdirectory is renamed into place, and its table adds a bug. | | 3 |
| The program is replaced and a log is added. The only bug is muted. | 3 | 0 |
| The table is untouched, and is rewritten for a third night to add a bug. | | 0, then 1 |

The first two give 3 and not 1, because the old table is gone and the stored build does not run without one.

**Cost.**

- The submission and the definition have the field `data_digests`: 8 bytes a file, and at most 16 KB a build, while its bundle is stored. A campaign of format 5 has none, so its build gets no late data, as in that release.
- Without `bundle`, a submission reads the data files of its directory, up to 2,000 entries and 64 MiB. Most of the time goes to the search for secrets, which a worker did before.
  On four busy cores, 18 files took 0.3 to 0.6 s, this repository's 1,135 files 2.5 to 4.5 s, and the 1,848 of `/usr/include` 3.5 to 11.6 s. `run` starts its cluster meanwhile.

**Left.** A file that has another content by now is missing from the stored build. That remains as stored-build-lacks-late-file.

**Tests.** `ImplicitBundleTest.storedBuildGetsNoDataOfARenamedWorkingDirectory`, `storedBuildGetsUnrecordedDataBelowDirectoriesThatGainedAnEntry` and `storedBuildGetsUnrecordedDataThatWasRewrittenWithEqualContent`
were expected to fail before. `unrecordedFileThatLooksSecretHasNoDigest` and `RetentionPolicyTest.dataDigestsStayAsLongAsTheirBundleAndEnterNoArchive` are new.
`storedBuildGetsNoDataOfAnotherBuildThatPredatesItsSubmission` tested a deleted rule; a file that the submission lacked is now a part of `storedBuildGetsOnlyTheUnrecordedDataOfItsSubmission`.
