# A stop could signal an unrelated session, and a crash leaked shared memory

- **Found by:** A model review of the journal and the manual.
- **Symptom:** Known from the code; one unexplained SIGTERM in 15,000 starts.
- **Cause:** Between two polls, a session's number could pass to another session whose leader then exited. Shared memory was attributed only to live
  processes.
- **Fix:** Once identifiers may have wrapped, a session counts only while it has a member of the previous listing; other processes are found by their
  marker. The watchdog still trusts the latest poll. System V segments are also attributed to the processes that ran at readiness. **Open:** a file in
  `/dev/shm` records no creator, so one that a target creates after its start stays if it crashes. Sampling the memory maps would only narrow that,
  and a private `/dev/shm` needs privileges.
- **Test:** `PidReuseTest.stopSkipsUnknownMembersOnceIdentifiersMayHaveWrapped`, `TargetLaunchTest.crashLeavesNoSegmentThatWasCreatedAfterTheStart`,
  and the expected failure `crashLeavesNoSharedFileThatWasCreatedAfterTheStart`.
