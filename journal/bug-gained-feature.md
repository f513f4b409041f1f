# An old bug was `introduced` after the build gained a feature

**Found by** a model that tested the optional operations.

**Symptom.** A finding of an old bug used a new optional feature by chance, and exited 1.

**Cause.** The accepted build could not run it, and the gate guessed from the conditions of other cases.

**Fix.** The comparison replaces those statements while the failure stays on the tested build, and replays the result. If a short schedule fails in 8 of 8 replays and no replacement does, the failure needs the feature and is absent. Anything else gives 3.

**Test.** `BuildComparisonTest.featureThatTheOlderBuildLacksIsReplaced`. It replaces the two tests of the guess in `GateTest`.

**Cost.** An added race in a new feature gives 3 instead of 1.
