# The accepted build of the previous release gets the new value of a token option

- **Found by:** an independent model tester.
- **Symptom:** `--fencing-token=strict` was accepted with 4024f1f8. The first run after the upgrade had `--fencing-token=off`, which adds a write skew, and exited with 0.
- **Cause:** That release stored only a reference, and hashed the command after replacing the value. Its build therefore starts with the present value.
- **On the real programs:** With four runs a night, the exit code is 0. With runs of 200 operations, and so many more of them, it is 1: [the sightings of the accepted campaign](bug-unrecorded-input.md) contradict the replay.
- **Options:** The state and the command are the same whether the value has changed or not. Withholding the variable would give exit code 3 to every upgraded campaign with a credential. Another build id changes no replay.
- **Left:** No fix is possible without that cost, so this is a limit. The upgrade guide asks for one run with unchanged options.
- **Test:** `CredentialVariablesTest.buildOfThePreviousReleaseDoesNotGetAChangedValue`, which is expected to fail.
