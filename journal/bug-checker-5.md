# A delete that found no row backed an edge

- **Found by:** an independent model tester of the checker
- **Symptom:** A confirmed `read-skew` on a correct target at read committed.
- **Cause:** A delete after a read of the row always counted as a version.
- **Fix:** `DeleteEffects`: it does not if its level does not repeat reads, it did not reply `+OK 1 row`, and another transaction
  may have deleted the key. The verifier has its own form of the rule.
- **Test:** `ModelVerdictTest`
