# `run` ignored a change of an option named like a token

- **Found by:** Two independent model testers, as admin-5 and waivers-14.
- **Symptom:** `--fencing-token=strict` became `--fencing-token=off`, which added a lost update. The build kept the accepted build's id, and passed.
- **Cause:** `run` replaced the value by a fixed reference before the command was hashed. A waived build also got the present value.
- **Fix:** A changed value gets another variable, and a value that is one short word stays in the stored command. See
  [secrets-in-build-ids](secrets-in-build-ids.md).
- **Test:** `CredentialVariablesTest`.
- **Cost:** One PBKDF2 for each credential at the start of `run`. After a written-out credential changes, earlier builds start only if their variable
  is set.
