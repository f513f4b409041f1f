# A small key limit hid closed connections

- **Found by:** an independent model tester of the clients.
- **Symptom:** With `key_bytes: 16`, a target that closed the connection at every commit of a delete passed.
- **Cause:** The prefix of the repetitions made their keys too long, so each repetition was a miss.
- **Fix:** `RepetitionKeys` replaces each key by its rank if the prefixed steps would exceed a declared limit.
- **Test:** `ErrorClassificationTest.repetitionsStayWithinTheDeclaredKeyLength`.
