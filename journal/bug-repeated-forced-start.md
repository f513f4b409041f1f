# repeated-forced-start: a third forced start could get a lower term

- **Found by:** an independent model tester of the fixes.
- **Symptom:** Within 17 minutes of two forced starts, a third from empty disks lost to the bypassed member.
- **Cause:** The second jump of a million put the term that far ahead of the clock's milliseconds.
- **Fix:** The term follows microseconds, so a jump leads by one second.
- **Test:** `RaftRaceTest.repeatedJumpsOfTheTermStayWithinASecondOfTheClock`.
