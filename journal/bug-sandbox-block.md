# A closed connection could not be shrunk in the sandbox

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** The shrink of an error reply failed five times with "the sandbox cannot race statements". A target that closes the connection at 30% of its
  deletes had no case when its campaign was stopped after 100 s.
- **Cause:** The shrinker repeats the transaction of a closed connection as a block without a race. `BlockRunner` opened a thread scheduler for every
  block, which a sandboxed instance refuses.
- **Fix:** A block without a race gets no scheduler in the sandbox. The same campaign then published a case of one operation after 22 s.
- **Test:** `SandboxReplayTest.blockWithoutARaceIsRepeated`.
