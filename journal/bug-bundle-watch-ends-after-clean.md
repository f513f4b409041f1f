# A deleted original ended the watch of a bundle

- **Found by:** An independent model tester.
- **Symptom:** A correct bundle read a file of its directory by an absolute path. A rebuild deleted that file, and later wrote a broken one. The correct build exited with 1.
- **Cause:** After a difference, a worker watched only the existing files that a recorded start had read, and none if that start failed.
- **Fix:** A start that tries to read a deleted original is refused. If it also reads its own copy, as with a search path, the original stays watched instead.
  After a failed start, the deleted files and the code stay watched, and each change repeats the start. Watching every deleted file would discard the tasks of
  a bundle with relative paths throughout a long rebuild.
- **Tests:** `ImplicitBundleTest.testedBundleThatReadsChangedOrDeletedDataIsRefused` and `deletedOriginalStaysWatched`.
- **Cost:** If a target's start can never be recorded, a rebuild can discard its present tasks several times instead of once. A script that tests for a file without opening it is still not noticed.

**A regression.** Another model tester deleted an original that the target first tries through a link to a directory. That path had no recorded state, so every check saw a change, and the campaign never ended.
It is now recorded as missing (`ImplicitBundleTest.deletedOriginalBehindADirectoryLinkIsNoFurtherChange`).
