# Garbage replies of just under 1 MiB ended the worker

- **Found by:** An independent model tester of the clients.
- **Symptom:** `OutOfMemoryError`.
- **Cause:** The limit applied to each reply alone.
- **Fix:** It applies to a run's total of replies that have over 1 KiB and more than was written; error texts count from 32 KiB. The failure keeps its
  text, so stored cases still match. Triage's queued runs and the replay cache were bounded by their steps alone. In a heap dump the cache
  held 730 MB. Both now count replies with `StepWeight`.
- **Test:** `ErrorClassificationTest.repeatedLargeGarbageEndsTheRun`, and `memoryLimitCountsLargeReplies` of `TriageTest` and `ReplayCacheTest`.
