# A phantom at repeatable read was a lost update

- **Found by:** an independent model tester of the checker
- **Symptom:** Derby at repeatable read got a confirmed lost update on a key that two transactions read as nil.
- **Cause:** Only the absent keys of a scan were predicate reads.
- **Fix:** Under the model `repeatable-read`, each nil read of a transaction that began at that level is a predicate read. A
  history does not record the protocol, so the level decides, also for RESP targets. Jepsen histories have no level and keep
  Elle's meaning. Under stronger models the edge types stay, so stored proofs remain valid, and such a write skew is attributed to
  `serializable`.
- **Test:** `ModelVerdictTest`
