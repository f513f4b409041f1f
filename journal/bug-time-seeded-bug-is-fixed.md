# A bug that depends on a time-seeded choice was reported as fixed

- **Found by:** An independent model tester.
- **Symptom:** A server calls `srand(time(NULL) ^ getpid())`, and half of its real starts have a partition bug. A build that only added one call of `rand` exited with 0 and "fixed".
- **Cause:** Every sandboxed start had the same second on its wall clock, and the same process ids, so a build had the bug in all runs or in none.
- **Fix:** The start seed moves the wall clocks by up to a day, and by up to 999 microseconds. The tester's script, which runs eight such builds, now passes.
- **Stored cases** must keep their clock, and all 31 bits of a seed were in use. A flag in the step `seed` would have had to reach every start and every snapshot's key, and would have changed the step's text, which keys the sandbox's choices.
  New seeds are therefore negative, and state format 6. The sign changes nothing but the clock.
- **Test:** `StartCrashTest.sandboxedStartsHaveDifferentWallClocks`, `SandboxStepsTest.onlyTheStartsOfNewSeedsHaveTheirOwnWallClocks`, `ActionFormatTest.seedWithItsOwnWallClockStatesFormat6`.
- **Process ids** stayed equal at first, because `ns_last_pid` is not writable on every machine. Init now forks and kills one child for each id to skip, 0 to 63 by the start seed, which works everywhere.
  Older seeds skip none. The tests are `StartCrashTest.sandboxedStartsHaveDifferentProcessIds` and `startsOfOlderFormatsKeepTheirProcessIdsAndAccessTimes`. The cost is up to 63 forks for each real start, and none for a restore.
- **Open:** The other seeds of an older case keep its clock and its process ids. The number of starts is [another bug](bug-eight-starts.md).
