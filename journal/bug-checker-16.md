# checker-16: the verifier rejects the proof of a delete that counts a rolled-back row

- **Found by:** an independent model tester of the connectors.
- **Symptom:** `check` ended with an internal error, and a campaign lost its sightings.
- **Cause:** The fix of checker-14 required the row in the checker under every model, and in the verifier only with read locks.
- **Fix:** Without read locks, the verifier requires the row in some committed state.
- **Test:** `ModelVerdictTest.deleteThatCountsARolledBackRowHasAVerifiedProof`.
