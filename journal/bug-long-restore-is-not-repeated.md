# A restore that failed after 30 s was not repeated

- **Found by:** A model's reading of the code.
- **Symptom:** If the reply to a long `admin restore` was lost, the command exited with 3. Its repetition had another [id](bug-restore-retry-is-refused.md), and was refused because the cluster had campaigns.
- **Cause:** A call's retry timeout runs from its start, and one attempt of a restore can take longer.
- **Fix:** The client sends a failed restore once more, with the same id and a new retry timeout. Starting every call's timeout at its first failure would double each wait for a silent replica.
- **Test:** `LeaderTransportTest.restoreThatFailsAfterTheRetryTimeoutIsRepeatedWithItsId`.
- **Cost:** A restore reports an outage up to twice as late. After two lost replies, `isofarm status` shows whether it succeeded.
