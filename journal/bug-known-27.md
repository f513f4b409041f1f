# A crash left shared memory that was created after the start

- **Found by:** A model review of the journal and the manual.
- **Symptom:** Files stayed in `/dev/shm` after a crash.
- **Cause:** A file records no creator, so isofarm removes those that it has seen mapped. It looked only at the start, at a kill and at the stop.
- **Fix:** `SharedMemory.pollFiles` also looks each second, if the directory has changed.
- **Test:** `TargetLaunchTest.crashRemovesOnlyTheSharedFileThatTheTargetHadMappedForSeconds`.
- **Open:** A file that is created under 2 s before the crash stays: `crashLeavesNoSharedFileThatWasCreatedAfterTheStart` is expected to fail. To remove
  each new unused file would remove other programs' files. fanotify and a private mount need privileges, and interception would restrict every target.
  A prototype that read the process's mappings at each inotify event saw 0 of 50 files that were mapped just before an exit.
  A second review built nothing: a process that has exited has no mappings left to read, so any fix must stop it first, by ptrace or a seccomp filter, or give it its own `/dev/shm` in a user namespace.
  Each changes how every native target runs, and native runs are the control for the sandbox, which has a private `/dev/shm` and does not leak.
