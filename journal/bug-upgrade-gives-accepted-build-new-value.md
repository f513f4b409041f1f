# The accepted build of the previous release gets the new value of a token option

- **Found by:** an independent model tester.
- **Symptom:** `--fencing-token=strict` was accepted with 4024f1f8. The first run after the upgrade had `--fencing-token=off`, which adds a write skew, and exited with 0.
- **Cause:** That release stored only a reference, and hashed the command after replacing the value. Its build therefore starts with the present value.
- **On the real programs:** With four runs a night, the exit code is 0. With runs of 200 operations, and so many more of them, it is 1: [the sightings of the accepted campaign](bug-unrecorded-input.md) contradict the replay.
- **Options:** The state and the command are the same whether the value has changed or not. Withholding the variable would give exit code 3 to every upgraded campaign with a credential. Another build id changes no replay.
- **Fix:** The doubt can be confined. It exists only if the tested command has a short word where the stored build has a variable, and it does not concern a bug that the stored build's own campaign found. Any other reproduction there is undecided.
- **Result:** The changed option exits with 3 instead of 0. An unchanged option beside an accepted lost update still exits with 0. Both first nights ran on 4024f1f8.
- **Regression:** The doubt first arose from any variable that the tested command lacks. A named baseline has its own variables, so a password beside `--sort-key=id` gave exit code 3 for each bug of the baseline. A model tester found that.
  Only the variable names and the option names of format 5 count now (`SecretsTest.onlyABuildOfFormat5MayInheritAMode`).
- **Longer values, reverted:** `--fencing-token=best-effort` is kept out of `--out` like a credential, and so has the old variable and the old build id. A value of words or digits got the variable with the suffix `_OPTION`, so that the same doubt applied.
  On the real programs, a change from `strictest-mode` to `best-effort` that added a write skew then exited with 3 instead of 0. But the suffix [changed the id of unchanged builds](bug-upgrade-changes-build-id.md), and was removed.
  The doubt about a short value in `env`, such as `FENCING_TOKEN`, came with that change and stays.
- **Cost:** The first `run` after an upgrade can exit with 3 if a short option has changed.
- **Left:** Any value but a short word or number. A model tester passed an added bug with `--fencing-token=30000`.
- **Tests:** `CompareTaskTest.buildWithAnUnrecordedModeHasOnlyTheBugsThatItsCampaignFound`, `SecretsTest.buildOfFormat5MayInheritAShortMode`, and `buildOfFormat5MayInheritALongMode`, which is expected to fail.
