# SIGTERM to the proxy and its target gave a crash finding

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** A correct target that was stopped together with the proxy gave exit code 1.
- **Cause:** Since the fix of clients-3 the run goes on after the signal, and so sees the target exit.
- **Fix:** `ProxyRunListener` defers the crash and the last errors of a run. It drops them only if the proxy was signalled
  and the target shut down as at SIGTERM. The checks are then incomplete, so the exit code is 3.
- **Test:** `ProxyVerdictIT.signalToProxyAndTargetIsNoCrash`, with the controls `signalDoesNotHideKilledTarget` and
  `signalDoesNotHideErrorOfRunningTarget`
- **Cost:** A run that ends in a target failure exits 1 s later, or after Ctrl-C up to `stop_timeout` later.
