# A rotation of its token ends `submit --wait`

- **Found by:** A model's reading of the code.
- **Symptom:** The command exits with 2 once a replica refuses its token. The campaign continues, and `submit --attach` with the new token gets its verdict.
- **Cause:** A client reads its token once, and a refusal is not retried.
- **Why it stays:** No fix was built. Reading the file again helps only a client whose file was replaced before the leader restarted, and a CI job usually keeps the secret of its start.
  Accepting the old token for a while would defeat a rotation after a leak, and retrying a refusal would turn a wrong token into a long wait.
- **Test:** `TokenRotationTest.openClientContinuesWithTheRotatedTokenOfItsFile`, which is expected to fail.
