# key-limit-hides-unknown: a small key limit hides a deterministic unknown outcome

- **Found by:** an independent model tester of the fixes.
- **Symptom:** With `key_bytes` of 14 or 18, a target that replied `-UNKNOWN` to every commit of a binary key passed.
- **Cause:** The repetition replaced each key by its rank to fit the limit, which removed the triggering byte.
- **Fix:** The rank is followed by the special bytes of the key that fit, unprintable ones first.
- **Test:** `RepetitionKeysTest`.
