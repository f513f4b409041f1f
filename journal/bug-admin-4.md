# A build below the unpacked release was not stored

- **Found by:** An independent model tester.
- **Symptom:** A shim in the release's `examples/` was rebuilt with a lost update, kept the accepted build's id, and passed.
- **Cause:** All of `isofarm.home` counted as a runtime.
- **Fix:** Only its `bin` and `lib` do. Two similar omissions are closed too. A file in `/etc` that the target opens is part of the build, unless it
  describes the machine or a runtime. A file that a later value of a setting names by an absolute path is pinned, since the start of the copy has only
  the first value.
- **Test:** `FileKindsTest`, and `ImplicitBundleTest.fileThatALaterValueOfASettingNamesByAnAbsolutePathIsPinned`.
- **Cost:** A worker must have the same `/etc` file as the submitting machine.
