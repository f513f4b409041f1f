# Garbage replies of just under 1 MiB ended the worker

- **Found by:** An independent model tester of the clients.
- **Symptom:** `OutOfMemoryError`.
- **Cause:** The limit applied to each reply alone.
- **Fix:** It applies to a run's total of replies that have over 1 KiB and more than was written; error texts count from 32 KiB. The failure keeps its
  text, so stored cases still match. Triage also bounded its queued runs by their steps alone, and `RunWeight`
  now counts their replies.
- **Test:** `ErrorClassificationTest.repeatedLargeGarbageEndsTheRun`, `TriageTest.memoryLimitCountsLargeReplies`.
- **Open:** With all cores of a fast machine, the script still fills a heap of 1 GB, in 3 of 3 runs. What else retains the replies is
  unknown, so there is no test.
