# Pinned threads all ran on processor 0

- **Found by:** An independent model tester, minutes after [the fix that caused it](bug-processor-count-hides-races.md).
- **Symptom:** A correct server pins a thread to each processor and asserts the result of `sched_getcpu`. It exited with 3 under `execution: sandbox`.
- **Cause:** Starts for preemptions showed four processors, but `sched_setaffinity` had no effect and `getcpu` returned 0.
- **Fix:** Each thread has a mask, which its children inherit. `getcpu` returns its lowest processor, in the vDSO from a word of the shared page. With one processor every result is as before.
- **Test:** `StartCrashTest.pinnedProcessRunsOnItsProcessor`
- **Cost:** One store to the shared page whenever a thread resumes, which was not timed. To drop `getcpu` from the vDSO was rejected, since each call would stop the thread.
