# clients-41: the end of a password with `&` is published

- **Found by:** an independent model tester of the connectors.
- **Symptom:** `DB_PASSWORD=k7&rest`, and `;password=k7&rest` in a JDBC URL, kept `&rest`.
- **Cause:** A value ended at both `;` and `&`, unless its word began with `-`.
- **Fix:** A whole `NAME=VALUE` word is hidden, and in a URL only the separator before the name ends the value.
- **Test:** `SecretsTest.credentialWithPunctuationIsHiddenWhole`.
