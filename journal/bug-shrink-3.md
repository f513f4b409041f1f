# shrink-3: The drain ended within seconds although a cause had no case

- **Found by** an independent model tester of the shrinker.
- **Symptom.** A campaign with 14 findings of one cause ended 5 s into a drain of 30 minutes, without a case or a second attempt.
- **Cause.** After each miss another duplicate started at effort 0, and the third miss of the cause made its job optional.
- **Fix.** The effort follows the misses of the whole variant. After three, one finding continues until it has had four attempts. While the cause has no
  case, a further finding of it is required too, unless three cases have slipped to other causes.
- **Test.** `FirstCaseTest`: `effortRisesAcrossDuplicatesUntilOneFindingHadFourAttempts`, `drainWaitsForADuplicateOfFailedFindings`.
- **Cost.** A drain waits for up to six attempts at a variant that never reproduces.
