# password-forms: seven forms of passwords were published

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** Cases had the password of a URL whose user has an `@` or is empty, of an Oracle URL, of SQL Server's braces, and in scripts
  that of `-password`, a continuation line or a quoted option.
- **Cause:** `Secrets.EMBEDDED_CREDENTIAL` lacked these forms.
- **Fix:** It has them.
- **Test:** `SecretsTest.credentialWithPunctuationIsHiddenWhole`, `passwordInShellScriptIsHiddenAndMasked` and `wordWithoutCredentialStays`.
