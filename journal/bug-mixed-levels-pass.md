# mixed-levels-pass: a repeated search passes a violation of snapshot isolation

- **Found by:** an independent model tester of the fixes.
- **Symptom:** `check` exited 0 if its first search reached the step limit, and a read-committed transaction had read the anomaly's keys.
- **Cause:** The search was repeated under serializability, which checks such keys only at read committed.
- **Fix:** With such keys, only a model with the same exemption repeats it that way.
- **Test:** `SearchBoundTest.repeatedSearchKeepsSnapshotIsolationOnTheKeysOfAWeakerReader`.
