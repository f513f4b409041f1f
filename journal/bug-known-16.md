# known-16: a case that is called 1-minimal keeps a removable step

**Found by.** A model that read the manual, and an independent model tester of the shrinker.

**Symptom.** A `confirmed` case kept `MAINTAIN gc`, although it failed in 8 of 20 runs without it.

**Cause.** `RemovalCheck` removed a maintenance step or sleep only if the result was reliable.

**Fix.** Any failure of a removal counts. Such steps get up to 25 replays, and on a target without `RESET` cited operations get
up to 10, as far as 8 s allow. A schedule that a step makes reliable is offered as `confirmed/ID.json`, and is not called
1-minimal. No finite number of replays excludes a rarer failure, so each case still states its floor.

A removal that had failed once, and then passed its 60 replays, ended the attempt, and the next attempt called its parent 1-minimal. So did a
checkpoint that no longer failed. Either now becomes the `flaky` case, with that hit in its counts, unless it is a hang.

**Tests.** `PublicationProgressTest.removalThatFailedOnlyOnceIsTheCase`, `checkpointThatNeverFailsAgainIsTheCaseIfItIsARemoval`,
`ClaimsTest.maintenanceStepWhoseRemovalSometimesFailsIsOnlyInTheConfirmedSchedule`, `StabilizationTest`.

**Cost.** A bug that a timer also triggers now has a `flaky` case, whose removals take up to 25 starts each.
A retest cannot prove the absence of a case with 1 hit in 61, so after a fix `retest` exits with 3, and the group lapses. A model reviewer proposed to let the
confirmed schedule decide. That would call a build fixed that has lost only the reliable trigger, so it was not done.
A stored checkpoint is trusted, also if the build has changed since.
