# A password in a JSON option was published

- **Found by:** An independent model tester.
- **Symptom:** `--config={"password":"X"}` was in cases, exports and the read token's definition. So were `password: X`, `password = X`, a bearer token, a Go DSN and `--password1=X`.
- **Cause:** A value had to follow `NAME=` or `-NAME` directly.
- **Fix:** A second pass knows these forms. It ignores a plain `key`, which such texts often have. Its references have the numbers of keys, so those of stored builds keep theirs.
  `--tokens=` stays visible, because that is usually a count.
- **Test:** `SecretsTest.inlineCredentialIsHiddenAndRenumbersNoOther` and `inlineTextWithoutACredentialStays`.
- **A second model tester** found that it missed `pass`, `requirepass`, `masterauth`, `credentials`, `adminKey`, and a value that starts with `$`. Such a value now stays only if it has the usual form of a shell's variable.
  `SecretsTest.inlinePasswordThatStartsWithADollarSignIsHidden` tests that.
- **Cost:** Some inline values that are no secret are masked. See unknown-key-option-is-secret.
