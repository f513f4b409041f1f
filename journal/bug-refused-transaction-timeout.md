# A transaction timeout was an error reply

- **Found by:** A model developer, in long runs on real databases.
- **Symptom:** Hazelcast's "Transaction is timed-out!" after 4 s.
- **Cause:** The text was not recognized as naming a limit.
- **Fix:** It is now.
- **Test:** `ErrorTextsTest.limitIsRecognized`.
