# A regression that triage had recognized was dropped at the end of fuzzing

- **Found by:** a rerun of the script of nights-4 on an overloaded machine
- **Symptom:** A night with 818 sightings gave no group for an added bug with an old bug's cause, and exited 0.
- **Cause:** Inferred, since that run kept no triage log: a slice that passed on the baseline was offered only after its reduction
  or two failed attempts. That takes at least 20 fresh starts, and the queue is discarded when fuzzing ends.
- **Fix:** Such a sighting is offered at once, until the worker has reduced a regression, and the drain reduces it. Cost: up to
  three more findings in a night with a regression. A sighting that triage never compares is still only counted.
- **Test:** `SightingExaminerTest.regressionIsOfferedAlthoughTriageEndsBeforeItsReduction`
