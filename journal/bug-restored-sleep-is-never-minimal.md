# A case whose sleep every replay restores was never published

- **Found by** a model tester, on a deterministic stale read whose `BEGIN` answers after 3 s of a partition. The last release has it too.
- **Showed as** findings that ended as `not-minimal`, with "516 of 696 fresh replays failed, but 1-minimality stayed undecided", and a campaign without a case.
- **Cause.** A sandboxed replay waits a quarter of `statement_timeout` for a due reply, and then records that wait as a sleep. The removal of the sleep therefore failed, with the case itself as its recording, until the publication's rounds ran out.
- **Fix.** A replay that has restored the removed sleep, and is no smaller than the case, is no failure of that removal.
- **Test.** `SeededShrinkTest.sleepThatEachReplayRestoresStaysInTheCase`.
- **Cost.** Such a case keeps its sleep.
