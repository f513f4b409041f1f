# encryption-key-unmasked: an encryption key in a JDBC URL was published

- **Found by:** an independent model tester of the clients and connectors, as a lead.
- **Symptom:** HSQLDB's `crypt_key=` appeared in a case and its Java export.
- **Cause:** The names of credentials lacked it, and Derby's `encryptionKey`.
- **Fix:** Both are credentials, and so is `master-key`. A plain `key` is not, because it usually names data; use `{secret:NAME}` for it.
- **Test:** `SecretsTest`, with `--crypt_key` and `--encryptionKey`.
