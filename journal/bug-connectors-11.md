# `replay --attach` of a sandboxed case threw an exception

- **Found by:** an independent model tester.
- **Symptom:** It printed a `NullPointerException`, and exited with 3.
- **Cause:** `LocalReplayer` required a seed of the attached server.
- **Fix:** The steps run without their seed, so a failure gives 1 and a pass gives 3. A case with a step of the sandbox, or with over 10 s of sleeps, is refused.
- **Options:** Refusing every sandboxed case would end debugging with `--attach` for the many that fail under any seed.
- **Test:** `AttachedReplayTest.sandboxedScheduleIsReplayedOrRefused`.
- **Cost:** An attached replay of a sandboxed case cannot exit with 0.
