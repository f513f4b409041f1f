# One unserved run made a correct build exit 3

**Found by** an independent model tester.

**Symptom.** With `disk-error`, a seed that the sandbox could not serve failed five times alike: 9 of 300 seeds.

**Cause.** `ModeSelector` had no fallback for a fault that needs the sandbox, although such a campaign has plain native runs too.

**Fix.** The run is repeated as a plain one, unless the latest eight all failed. See [sandbox-fallback](sandbox-fallback.md).

**Test.** `ModeSelectorTest.faultThatNeedsTheSandboxIsOmittedOnlyFromSingleRuns`.

**Cost.** The repeated run takes its time twice.
