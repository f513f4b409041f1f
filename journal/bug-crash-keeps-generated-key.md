# crash-keeps-generated-key: the case of a panic that prints its key keeps the generated name

- **Found by:** an independent test with a server that panics with `inconsistent entry: key=KEY`.
- **Symptom:** The case is `PUT as0p:ys3 1; GET as0p:ys3`, where the previous release gave `PUT x 1; GET x`. The group, the size and the exit code are right.
- **Cause:** A crash's signature now holds its message. Generated keys have a digit and are masked, but `x` is not, so the renamed schedule counts as
  another crash.
- **Rejected:** Masking single letters, which would merge `i < n` and `j < m` in one function.
  Masking the replayed keys in a message would merge them too, since `a` to `z` are keys.
- **Fix:** If the letters lose a target's failure, the shrinker tries `k0`, `k1` and so on, which the mask covers. The case is `PUT k0 1; GET k0`.
- **Test:** `TargetFailureShrinkTest.crashThatPrintsItsKeyGetsAShortKey`. `CrashScannerTest.panicWithARenamedKeyIsTheSameCrash` had demanded the rejected
  mask of `x`, and now checks `k0`.
