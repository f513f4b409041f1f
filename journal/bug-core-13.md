# core-13: A spooled sighting got `ask-again` for ever

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** The finding was never stored, and every later drain ran to its timeout.
- **Cause.** The spool kept one of two candidates of a sighting, admission refused a new fingerprint key under a full sample key, and a
  drain waited for the spools of all campaigns.
- **Fix.** The file name covers the sample key, the first finding of a fingerprint key is always admitted, and heartbeats name the campaigns
  with unsent data. A test had expected the endless `ask-again`; it now expects one `upload` first.
- **Test.** `AdmissionTest.knownCauseIsNoDuplicateWhileItsFingerprintKeyHasNoFinding`, `OutboxTest`.
