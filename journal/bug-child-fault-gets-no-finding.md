# A child's memory fault that always recurs became no finding

- **Found by:** An independent model tester.
- **Symptom:** The forked child of a checkpoint got SIGSEGV at every tombstone, and the server went on. Campaigns exited with 3 and advised `execution: native`, under which the build passed.
- **Cause:** A failure that every sandboxed control shows needed a native control that fails too. A native run cannot see the signal of a child.
- **Fix:** If the command of a control outlives the fault by two virtual seconds, and the sandbox has refused no feature that a start did not do without, the fault is the target's.
  The wait keeps the native control for a server whose wrapper script only has yet to exit.
- **Test:** `MemoryFaultTest.faultOfAChildIsTheTargetsAlthoughNativeReplaysPass`, `serverBehindAShellSurvivesOnlyTheFaultOfItsChild`. The tester's script now exits with 1 in the sandbox.
- **Cost:** Two virtual seconds for such a control. After a refusal the result stays exit code 3. A fault of a child that an error of the sandbox causes would be blamed on the target.
