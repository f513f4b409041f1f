# An old bug was `introduced` after the build gained a feature

**Found by** a model that tested the optional operations.

**Symptom.** A finding of an old bug used a new optional feature by chance, and exited 1.

**Cause.** The accepted build could not run it, and the gate guessed from the conditions of other cases.

**Fix.** The comparison replaces those statements while the failure stays on the tested build, and replays the result. If a short schedule fails in 8 of 8 replays and no replacement does, the failure needs the feature and is absent. Anything else gives 3. My first two versions required the same signature, and then the same anomaly. On the stand-in, an old lost update stayed `introduced` through a scan and through an append, which change both. Any anomaly on a key of the proof now counts, so an added bug passes if an old one fails the replaced schedule on that key. The third still failed, because a blind put beside an append proves nothing once the append is a put; a further candidate reads before each write.

**Test.** `BuildComparisonTest.featureThatTheOlderBuildLacksIsReplaced` and `statementOfTheProofIsReplaced`. They replace the two tests of the guess in `GateTest`.

**Cost.** An added race in a new feature gives 3 instead of 1.
