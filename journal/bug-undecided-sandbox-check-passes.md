# A campaign passed before the check of its sandbox had ended

- **Found by:** An independent model tester.
- **Symptom:** A store with a race and a slow sandboxed start got exit code 0 without one sandboxed run, and the report did not mention the sandbox.
- **Cause:** A run that had waited long enough for the check became native, and left no record of that.
- **Fix:** The report counts such runs. A campaign with one is extended until it has a sandboxed run, or a reason why it can have none. One with `seeds` is never extended, and only shows the count.
- **First attempt:** The extension alone had no sandboxed run after 9 minutes on one slot: only 4 of 28 runs asked for the sandbox, and the check advances only while one waits. The worker now makes up for such a run with its next plain native one.
- **Second attempt:** One sandboxed run ended the extension, and it was no race run, because an extension requests none. The tester's store still passed after 3m22s, with 1 of 10 runs sandboxed.
  The worker cannot turn a plain run into a race run, because triage and the coordinator's floors go by the requested kind.
- **Third attempt:** If a run with preemptions was native for that reason, the coordinator needs 2,500 operations in sandboxed runs with preemptions. Once the ordinary runs have their floor, the extension requests only those.
  The tester's store had a finding after 3 minutes, in the first such run (one campaign, on one loaded core).
- **Test:** `FuzzingExtensionTest.preemptionRunsThatMissedTheSandboxAreRepeatedUpToTheFloor`, `FuzzingExtensionTest.undecidedCheckOfTheSandboxIsExtendedUntilItsResult`, `ModeSelectorTest.runThatDidNotWaitForTheCheckIsCountedAndMadeUpFor`
- **Cost:** A campaign of 60 s on a correct build with a slow sandboxed start took 383 s on one loaded core.
