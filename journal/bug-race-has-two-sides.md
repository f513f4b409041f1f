# race-has-two-sides: One race has a group for each of its threads

- **Found by** labelling the groups of a large night for [the same-bug experiment](case-exchange.md). It is open.
- **Symptom.** One case suspends a commit during a flush, and another suspends the flush during a commit. They keep two groups, and muting one does not mute the other.
- **Cause.** The experiment exchanges suspensions of one statement or thread. These cases have none in common.
- **Why nothing was built.** The evident rule is to match two cases if each suspends the thread that intrudes in the other. The native engine refutes it: `background-3` is a commit that is suspended during a flush,
  `background-7` is a flush that is suspended during a transaction, and they are two bugs. The expected failure's build is also, replay for replay, a build with two such bugs.
  Telling them apart needs the memory that the two threads share, or a build with one of them fixed. A wrong merge lets a muting hide a bug, and two groups cost a second muting.
- **Test.** `CaseExchangeTest.suspensionsOfEitherStatementOfOneRaceShowOneBug`, expected to fail.
