# run-leaks-quoted-password: `run` published a quoted password of a shell script

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `DB_PASSWORD='VALUE' exec server`, a logged VALUE reached cases and pages.
- **Cause:** `run` moves the text with its quotes to the environment, and the mask looked for quoted values only in the literal command.
- **Fix:** The mask also reads the command with the moved credentials put back.
- **Test:** `SecretsTest.passwordInShellScriptIsHiddenAndMasked`.
