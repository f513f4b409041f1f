# A muted fault bug gets a new key

- **Found by:** an independent model tester, in 3 of 3 sequences of nights.
- **Symptom:** A replica served a stale snapshot during a partition. After all groups were muted, one of the next two nights of the same build failed with a new group.
- **Cause:** The keys differ only by "a read during the fault" or "an earlier transaction of the same session". The gate asks for an experiment between two keys only if one is a race.
- **Why the conditions appear.** "An earlier transaction" only gives the session an open connection to the primary, which shortens the fault that the bug needs. With the reader of one such case
  in a new session, 0 of 20 replays failed. With a sleep of 3 s after its blocked `BEGIN` too, the first replay failed.
  "A read during the fault" looked only at the read, although the stale snapshot is taken at `BEGIN`. Cases whose fault ended between the two lacked the condition.
- **Fix.** `moveToNewSession` has a second edit, which also prolongs the fault. A reader counts from its `BEGIN`, if the other transactions of the core have ended by then, and the experiment ends the fault before that.
  `Complexity` had ranked any sleep above a reused session, and would have rejected the new edit. A short sleep in a sandboxed schedule with faults is no condition, so it now counts only as a step.
- **Result.** The tester's script, with one more night: the three muted nights exited with 1, 1 and 1 before, with three groups, and with 0, 0 and 0 after, with one. That is one sequence each, on one server.

| option | why not |
| --- | --- |
| Drop both conditions from the key. | A stale replica would share the muting of a lost commit, and of a bug that needs a used session. |
| Run the exchange experiment for fault bugs. | It answers "undecided" for two partitions, which only turns exit code 1 into 3. |
| Let every muting cover the key with the further condition. | Both keys still exist, and name different bugs. |

- **Stored mutings.** A muting of a campaign that ended before format 6 covers the new keys, unless a campaign of that time has shown them too (`OutdatedKeys`).
- **Cost.** A classification takes up to three more sandboxed replays. Bugs that differ only in whether the fault ends between `BEGIN` and the read now share a key.
- **Tests:** `PartitionCauseTest` and `GateTest.mutingOfFormat5CoversTheKeyThatAPartitionBugGetsNow`. They replace a test that expected the gate to cover a second key without any evidence.
