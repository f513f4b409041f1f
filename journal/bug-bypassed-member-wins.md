# bypassed-member-wins: a bypassed member replaced what was acknowledged after a forced start

- **Found by:** an independent model tester of the fixes, with late-forced-record.
- **Symptom:** After a forced start from old disks, the next cold start elected the bypassed member, and the findings since the forced start
  were lost. Also, a forced replica that was paused got a healthy member quarantined.
- **Cause:** The forced start reused low terms, so the bypassed log looked newer. The record of the paused replica did not tell which
  entries followed the start.
- **Fix:** A forced start raises the term by at least a million, and to the wall clock's microseconds. Its record has that term, and a log
  with a higher one passes `ForcedStartCheck`. Cost: a forced start waits for an election timeout.
- **Test:** `DivergenceTest.bypassedMemberWithAHigherTermDoesNotWinTheNextColdStart`,
  `RaftRaceTest.lateRecordOfAForcedStartDoesNotFailAReplicaWithLaterEntries`.
