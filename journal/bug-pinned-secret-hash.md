# A bundle had the plain hash of a secret file

- **Found by:** A model review of the journal and the manual.
- **Symptom:** The manifest had the SHA-256 of each file that was left out as a secret, so a holder of the bundle could test billions of guesses a
  second.
- **Cause:** A build's id and a worker's check both need a function of the content.
- **Fix:** Such a file now has a PBKDF2 with 100,000 iterations, salted with its path. That does not close the leak for a weak password. A worker must
  recompute the function from the file and the bundle alone, so any holder of the bundle can recompute it for a guess. A key for it would have to
  reach every submitter and worker, and outlive each rotation, and `run` has no place for one outside `--out`. Leaving the file out of the id would be
  a false pass. Files named like keys or passwords have no hash at all, and `{secret:NAME}` avoids the file.
- **Why it stays:** Without a secret input, any check that tells the recorded content from all others also tells a right guess from a wrong one. The checksum of 16 bits of
  [secrets-in-build-ids.md](secrets-in-build-ids.md) gives up exactness: one changed configuration file in 65,536 would keep its build's id, and 15 of a million guesses would still remain.
  A file's time or inode instead of its content differs on every worker. So the choice is a key that outlives `--out`, a false pass, or this leak.
- **Why it cannot be closed:** A worker decides from the stored build and its local file alone whether that file is the recorded one. Whoever holds the stored build can run the same decision on a guessed file.
  So the decision either confirms the right guess, or also accepts changed files, or needs an input that the holder lacks. With `run`, a CI job that keeps only `--out` has no such input but the secret file itself.
  Moving the hash from the bundle into the submission, as with [the digests of data files](bug-renamed-working-directory.md), changes nothing, since both lie under `--out`. The id of this open limit is pinned-secret-hash.
- **Test:** `ImplicitBundleTest.manifestLacksThePlainHashOfASecretFile`, and `storedBuildDoesNotConfirmAGuessOfASecretFile`, which is expected to fail.
- **Cost:** About 0.1 s for each such file, at the recording and when a worker opens the build.
