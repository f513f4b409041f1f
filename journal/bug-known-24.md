# Interception could fail a call with `EINTR`

- **Found by:** A model review of the journal and the manual.
- **Symptom:** A target with a timer signal and no `SA_RESTART` got `EINTR` from a regular file, and its exit was a crash.
- **Cause:** Until the supervisor has received a call, any signal cancels it.
- **Fix:** The kernel cannot be told otherwise, and adding `SA_RESTART` would hang a target that relies on an interrupted `read`. A gap in the
  notifications' numbers shows a cancelled call, and `sigaction` is intercepted to learn of such handlers. If a server has both, a later crash, hang
  or error makes the run inconclusive, with the cause. An anomaly that follows an ignored `EINTR` is still reported. The changes that always survive a
  power loss are unchanged.
- **Test:** `FaultReplayTest.crashIsInconclusiveOnlyIfInterceptionCanHaveCausedEintr`. Expected failures in `DiskTest`:
  `powerLossRevertsRenameInUnsyncedDirectory` and `powerLossRevertsUnsyncedMappedWrite`.
