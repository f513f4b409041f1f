# known-1: A bug that needs many other transactions got no case

- **Found by** the 1,000-worker drill; an independent model tester of the shrinker reproduced it on one machine.
- **Symptom.** A publication ended as `not-reproduced` with 0 hits in about 2,000 replays, although its checkpoint failed in 30% of its runs.
- **Cause.** One budget covered the whole publication, with two replays of each removal. An intermittent case needs up to 25, and each
  removal that fails starts the check again. The worker reported an exceeded budget as `not-reproduced`, with a constant 0 as its hits.
- **Fix.** The check of the removals has no budget. Each search between two checks has its own, after which the publication continues
  with the best schedule. Only rounds without a smaller schedule are limited. `Reducer.CASES` tries each unit of a long schedule before the
  next check. A task without a result reports its measured counts, as `not-minimal` if a fresh replay failed.
- **Test.** `PublicationProgressTest.intermittentBugThatNeedsManyRowsGetsACaseAtTheFirstAttempt`, `DataDependenceTest`.
- **Cost.** The first attempt at a long intermittent case can take thousands of starts. If the case fails after `RESET` at a similar rate,
  most of its removals run there, as those of a reliable case do; its bound then trusts `RESET`.
