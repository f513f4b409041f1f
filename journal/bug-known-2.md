# known-2: Race findings ended as not reproduced although they reproduced

- **Found by** farm drills; an independent model tester of the shrinker reproduced it on one machine.
- **Symptom.** `replay` had 10 hits in 10 for a race finding, while `shrink` exited 3 and campaigns repeated its reduction for minutes.
- **Cause.** A form of the block without its race could fail by chance, as after a timer. The slice search, the reduction and the publication
  then each dropped the block, and gave up when that form did not fail again. A block without a raced step became one repetition, without a replay.
- **Fix.** All three return to the block. A block without a raced step is replayed like any other. From the third attempt on, a block that fails
  but cannot be reduced goes to its publication as it is.
- **Test.** `DataDependenceTest`: `raceBlockGetsACaseAlthoughItsSerialFormFailedOnlyByChance`, `raceBlockThatFailsOnlyOnTheKeysOfSomeRepetitionsBecomesAPlainCase`.
- **Cost.** The cause of such a case names a race, even if a timer is the trigger.

## A sighting of an ordinary run

The reproduction later found only long findings, and `shrink` of one had not ended after 200 s. That was no regression of the shrinker: five of six runs with `race_share: 1` had become
sandboxed scenarios, so the script no longer got a block. In a default campaign of 30 s on 2 cores, neither 45ee47d3 nor the later build published a case. A slice of the bug fails in 0.5%
of its replays, and the whole history in 2 to 10%, so no removal could be decided.

- **Fix.** From the second attempt on, `RepeatedSlice` runs the narrow slice as a block without a race, twice, before any dense slice. It continues only if the two hit counts differ and
  are below 5%, so that bugs with a threshold or particular keys keep their plain cases. The block is about twice as long as the history for each unit of effort.
- **Gain.** A finding of 7,255 operations became a confirmed case of 4 in 28 s, and the default campaign published one (single runs). Three findings of that campaign stayed unreduced, and
  its drain still reached the timeout.
- **Failed.** The same block for a sandboxed finding had no hit in 2,000 repetitions, and two sandboxed replays could not differ anyway. The next section has the reason.
- **Test.** `RareChanceTest`.

## A sighting of a sandboxed run

- **Cause.** Statements take almost no virtual time, so 2,000 repetitions never reached the millisecond in which the bug is active. The finding had reached it through the sleeps of earlier scenarios.
  Its whole history fails exactly, but every removal of a sleep or a statement moves the phase.
- **Fix.** `RepeatedSlice` runs a sandboxed block twice: as it is, and with a sleep of 7 ms in each repetition. It continues if the two counts differ, as for a native block. A finding with
  preemptions gets this step before its whole history is reduced.
- **Rejected.** One sleep of the right length before the slice would be a shorter case. It was not built, because any change of the build moves the phase, and the case would then look fixed.
- **Gain.** A finding of 10,078 steps had no case after 60 s. It now has a confirmed case of 4 operations after 29 s, which also fails under 4 of 4 other seeds. The two blocks had 0 and 7 hits in 1,000
  repetitions. Both are single runs on two loaded cores.
- **Cost.** A finding with preemptions of which no slice fails takes two more replays of 1,000 repetitions. They took 5 s on a Python target.
- **Test.** `RareChanceTest.longSandboxedFindingBecomesARepeatedCase`.
