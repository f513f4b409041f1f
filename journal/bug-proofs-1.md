# proofs-1: a shrink turned a lost commit into a late one

- **Found by:** an independent model tester, on an engine that shows appends after 4 s and loses those that follow a scan.
- **Showed as:** a `witnessed` case without the scan, in which nothing is lost.
- **Cause:** a run waits for `statement_timeout` before it records a proof, but records a quiet period of a fifth of that. Reductions skip even that period.
- **Fix:** a publication replays its schedule once with the proof's reads repeated after the whole timeout (`LateWriteCheck`), and again if the case differs from it. At first only other verbs counted as a difference, and an independent model tester showed a loss that needs a long key. If the write then appears, the finding is
  reduced anew with quiet periods of the whole timeout, and its case keeps them.

| option | result |
| --- | --- |
| always record the whole timeout | not built: a label and the removals take about 50 replays, so every lost commit would wait 500 s instead of 100 s |
| confirm every reduction | not built: 10 s for each finding, although few are published |
| on a lagging target, wait in every replay that lacks a write | the tester's case after 15 s in the sandbox, but natively none in 600 s |
| first guess that the loss needs a verb that the late schedule lacks, and check only the result | chosen (`LateWriteFilter`), with the previous row as its fallback: natively 144 s, on loaded cores |

- **Cost:** up to 24 s for each publication of a native lost commit, with the default timeout. A target that both lags and loses writes needs minutes.
- **Open:** a case that fails in none of 9 such replays is published unconfirmed, since misses are no evidence of a lag. The waits of the audit are still no steps, so a cycle that needs one, as on the tester's engine, stays `not-reproduced`. It fails the campaign all the same.
- **Test:** `LateWriteShrinkTest`.
