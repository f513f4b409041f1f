# known-25: Shrinks and seeds could be given up for good

- **Found by** a model's review of the manual and the journal.
- **Symptom.** Five lost workers in a row ended a shrink as `failed`. The results of seeds that a worker drew during an outage vanished with its process.
- **Cause.** A lost worker counted like an error of the job, and offline results waited only in memory.
- **Fix.** Lost workers no longer count against a reduction or a publication. Since the job itself can be what ends them, its next lease waits 10 s after
  the fifth loss, and twice as long after each further one. Log entries before format 4 apply as before. `OfflineResultSpool` stores each offline
  result after its sightings, and the next process on that directory delivers it.
- **Test.** `FirstCaseTest.lostWorkersDelayAPublicationButDoNotEndIt`, `OutboxTest.offlineResultSurvivesARestartAndIsCountedOnce`.
- **Cost.** One synced file for each offline seed. A finding that ends every worker holds the drain until its timeout.
- **Errors.** Five errors no longer end a shrink: it is repeated with the same delays, and a drain waits for ten attempts, which costs up to 310 s
  (`FirstCaseTest.errorsDelayAShrinkButDoNotEndIt`). Two failed first starts ended a campaign, so a build's first start now gets three attempts (`InstancePoolTest`).
- **Unchanged.**
  - Further variants of a cause with a case can stay pending, because a flood has more than any drain can publish. To wait for them would make
    each such drain last until its timeout, which leaves variants pending too. They are reported and retested,
    and `resume` or `isofarm shrink` finishes them (`SchedulingTest.furtherVariantIsStillOfferedAfterAThirdOfTheFuzzingTime`, expected to fail).
  - An archived campaign cannot be resumed, because its findings have left the leader's memory. They can be downloaded and given to `isofarm shrink`.
  - H2's error 90143 was not shrunk again.

## An attempt at the further variants, not kept

The first publication of each further variant was made a job that the drain waits for, which is one condition in `PublicationJobs`. Both versions ran once, side by side, with six bugs of the stand-in `snapshot`,
15 s of fuzzing and two slots on four shared cores.

| | campaign | groups | cases | pending findings |
| --- | ---: | ---: | ---: | ---: |
| today | 82 s | 6 | 7 | 5 |
| the drain waits | 105 s | 6 | 13 | 0 |

It works there, and costs 28%. But these publications take seconds, and one with faults takes minutes. Such campaigns were not measured, and `furtherVariantDoesNotDelayTheEndOfADrain` demands the present rule.
Publishing after the end instead was not built: the state machine grants no lease for an ended campaign, and a late case would need its comparison and could change a delivered verdict.
