# A password with several quoted parts was not masked

- **Found by:** An independent model tester of the clients.
- **Symptom:** With `--password 'it'"'"'s X'`, `$'X'` or `ab'c X'` in a shell script, an error reply with the password reached `history.jsonl`.
- **Cause:** `Secrets` knew only one leading quoted part.
- **Fix:** A value is a sequence of quoted, escaped and plain parts, and `ShellWords.removeQuotes` gives the text to mask.
- **Test:** `SecretsTest.quotedOrEscapedPasswordIsHiddenAndMaskedWhole`
- **Cost:** None.
