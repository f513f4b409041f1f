# A password in a shell script stayed in the target's log

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** With `[sh, -ec, "DB_PASSWORD=VALUE exec server"]`, reports had VALUE.
- **Cause:** Except after `-c`, the rest of the script counted as the password, and the mask searched for all of it.
- **Fix:** The mask also has each value that is embedded in a word, without its quotes. Quoted values and `--password VALUE`
  inside a word are recognized.
- **Test:** `SecretsTest.passwordInShellScriptIsHiddenAndMasked`
- **Cost:** None.
