# At Ctrl-C the proxy accused a correct target

- **Found by:** an independent model tester of the clients
- **Symptom:** The errors of the target's own shutdown became an `error-reply` finding.
- **Cause:** That of clients-3: the target got SIGTERM while statements were still released.
- **Fix:** The target stops only after the run has ended.
- **Test:** `ProxyVerdictIT.signalDuringLockWaitDoesNotAccuseCorrectTarget`
- **Cost:** None.
