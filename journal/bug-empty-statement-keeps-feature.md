# A JDBC statement without a value kept its feature

- **Found by:** An independent model tester.
- **Symptom:** `append:` under `statements` still sent the default statement, although the manual says that an empty one turns its feature off.
- **Cause:** YAML reads a missing value as null, and a null counted as an absent key.
- **Fix:** Under `statements`, it counts as the empty text.
- **Test:** `JdbcSectionTest.statementWithoutAValueTurnsItsFeatureOff`
- **Cost:** A campaign file with such a key now tests less, and one with `get:` or `update:` is refused.
