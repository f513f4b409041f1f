# sandbox-2: the segmentation fault of a background server passed

- **Found by:** An independent model tester.
- **Symptom:** After a pause or a long suspension, the crash was taken for a watchdog's exit.
- **Cause:** The sandbox kept only the exit code of the first process, which was 0.
- **Fix:** SIGSEGV or SIGBUS in any process of a sandboxed node is a crash, also if its parent lives on. So is an exit inside the handler of such a signal, and any of these after a disk error,
  where every exit had been excused.
- **Test:** `MemoryFaultTest`
- **Cost:** Such a crash of a background server now has the exit code 139 instead of 0 in the sandbox. A native run still cannot see the exit code of a process that it did not start.
