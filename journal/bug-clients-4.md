# clients-4: a failed start publishes the values of secrets

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** A worker without the campaign's directory reported the resolved command, which reached the log and the report.
- **Cause:** `ProcessLauncher.createStartFailure` did not apply the mask.
- **Fix:** It does, and no longer attaches the unmasked exception.
- **Test:** `StartFailureMaskTest`.
