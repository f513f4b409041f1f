# key-limit-hides-unknown: a small key limit hides a deterministic unknown outcome

- **Found by:** an independent model tester of the fixes.
- **Symptom:** With `key_bytes` of 14 or 18, a target that replied `-UNKNOWN` to every commit of a binary key passed.
- **Cause:** The repetition replaced each key by its rank to fit the limit, which removed the triggering byte.
- **Fix:** The rank is followed by the special bytes of the key that fit, unprintable ones first.
  A model reviewer found that this cut a UTF-8 character in half, which a store of text keys refuses, so whole characters are kept now.
  The prefix was also assumed to be short. A key now grows only if it is shorter than the prefix, the rank and one special character.
  Such a key can still exceed a tiny `transaction_bytes` on a target without `RESET`. That repetition is a miss, and smaller transactions have to show the defect.
- **Test:** `RepetitionKeysTest`.
