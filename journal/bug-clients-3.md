# Ctrl-C skipped the audit of a proxy run

- **Found by:** an independent model tester of the clients
- **Symptom:** `proxy --keep-listening` exited 0 for a target that lost a third of its commits.
- **Cause:** The shutdown hook of `ProcessLauncher` stopped the target during the audit, and the run ignored the
  interruption.
- **Fix:** The launcher's hook waits for the proxy's exit code. `ProxySource.stopClients` ends the input, and the run
  finishes as usual.
- **Test:** `ProxyVerdictIT.auditFindsLostCommitsAfterSignal`
- **Cost:** Ctrl-C can take a few statement timeouts.
