# A retest took a moved window for a fix

- **Symptom:** a case with a counted kill or disk fault was `absent` on an unfixed build that makes over 256 calls before the window.
- **Cause:** `CallSweep` stopped at 256 calls and three faults. It also guessed from closed connections whether a kill had occurred, and took 32 further
  counts for one that no client saw, such as the kill of a follower.
- **Fix:** every deferred kill that reaches its count has an effect, so the sweep knows where the calls end. It tries them all, nearest first. Beyond 2,048 the
  verdict is `inconclusive`, and a campaign lets the case lapse (`SeededRetestTest`, `CallSweepTest`).

No limit at all would leave a campaign at exit code 3 for ever, since one compaction can make 100,000 writes. The search for the last call grows by a quarter
and no longer doubles, because each count beyond that call is a wasted replay.
