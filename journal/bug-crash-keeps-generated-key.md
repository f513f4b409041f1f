# crash-keeps-generated-key: the case of a panic that prints its key keeps the generated name

- **Found by:** an independent test with a server that panics with `inconsistent entry: key=KEY`.
- **Symptom:** The case is `PUT as0p:ys3 1; GET as0p:ys3`, where the previous release gave `PUT x 1; GET x`. The group, the size and the exit code are right.
- **Cause:** A crash's signature now holds its message. Generated keys have a digit and are masked, but `x` is not, so the renamed schedule counts as
  another crash.
- **Rejected:** Masking single letters, which would merge `i < n` and `j < m` in one function.
- **Left to try:** Masking the keys of the replayed schedule when two messages are compared.
- **Test:** `CrashScannerTest.panicWithARenamedKeyIsTheSameCrash` is expected to fail.
