# known-2: Race findings ended as not reproduced although they reproduced

- **Found by** farm drills; an independent model tester of the shrinker reproduced it on one machine.
- **Symptom.** `replay` had 10 hits in 10 for a race finding, while `shrink` exited 3 and campaigns repeated its reduction for minutes.
- **Cause.** A form of the block without its race could fail by chance, as after a timer. The slice search, the reduction and the publication
  then each dropped the block, and gave up when that form did not fail again. A block without a raced step became one repetition, without a replay.
- **Fix.** All three return to the block. A block without a raced step is replayed like any other. From the third attempt on, a block that fails
  but cannot be reduced goes to its publication as it is.
- **Test.** `DataDependenceTest`: `raceBlockGetsACaseAlthoughItsSerialFormFailedOnlyByChance`, `raceBlockThatFailsOnlyOnTheKeysOfSomeRepetitionsBecomesAPlainCase`.
- **Cost.** The cause of such a case names a race, even if a timer is the trigger.
