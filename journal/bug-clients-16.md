# A password in client_command was published

- **Found by:** an independent model tester of the clients
- **Symptom:** It was in the report of a failed client, in the read token's definition and under `--out`.
- **Cause:** `Secrets` covered only the target.
- **Fix:** `client_command` is hidden, moved, resolved and masked as `target.command` is, so it also takes `{secret:NAME}`.
- **Test:** `UntrustedInputIT.passwordOfClientCommandReachesOnlyTheClient`,
  `CoordinatorApiTest.readTokenGetsNoPasswordOfClientCommand`
- **Cost:** None.
