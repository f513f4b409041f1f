# A log in a bundle's directory made a worker refuse a correct build

- **Found by:** An independent model tester, as a regression of [the comparison of a bundle with its directory](bug-bundle-reads-its-originals.md).
- **Symptom:** A server's command named a log in the bundle's directory by an absolute path, and the server opened it at its first conflict. Nobody rebuilt anything, but the campaign exited with 3 after 254 s.
- **Cause:** Every file that a process's arguments name counted as read, and only the writes of the recorded start counted as output.
- **Fix:** A tested bundle is refused only for code, or for a file that its recorded start opened for reading. A stored build keeps the stricter rule:
  if it read a newer build's data later, an added bug would count as an old one. Excusing only files that have grown would still refuse a log that is truncated or rotated.
- **Test:** `ImplicitBundleTest.logThatTheCommandNamesButDoesNotOpenKeepsATestedBundleValid`.
- **Cost:** A data file that the command names and the target first reads after two transactions is no longer watched, as before that comparison existed.
  A waived build with such a log still gives exit code 3, so the log belongs outside the bundle's directory. The known issues list both under unrecorded-input.
