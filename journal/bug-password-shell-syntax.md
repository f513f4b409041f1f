# Passwords next to shell syntax were stored

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** With `--password X& wait`, `(server --password X)`, `password=X,db=b`, `'--password' 'X'`, `--password a\ X` or
  `env 'PASSWORD=a X'` in a script, an error reply put X in `history.jsonl` and `run.json`.
- **Cause:** `Secrets.EMBEDDED_CREDENTIAL` ended the value too late or too early, or did not match.
- **Fix:** Quoted assignments, quoted option names and escapes are recognized. The mask also has each prefix of a value before a
  possible delimiter, with and without escapes.
- **Test:** `SecretsTest.passwordInShellScriptIsHiddenAndMasked`, `quotedOrEscapedPasswordIsHiddenAndMaskedWhole`
- **Cost:** A word that equals such a prefix is masked too.
