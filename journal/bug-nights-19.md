# An added crash was attributed to an old one (nights-19)

- Found by: an independent model tester of sequences of nights.
- Symptom: a build added an intermittent crash with the exit code of a known one, and `--fail-on introduced,new` exited 0.
- Cause: unreduced findings joined a failing group by their fingerprint key, which for a crash is little more than its exit code.
- Fix: on a changed build, an unreduced crash, hang or error reply stays in its provisional group (`GroupMembers`). Cost: an old crash that leaves unreduced findings can make a changed build inconclusive or fail it.
- Test: `MutingScopeTest.unreducedCrashJoinsAnOlderCrashOnlyOnAnUnchangedBuild`.
