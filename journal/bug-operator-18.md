# A killed `run` counted as a report

- Found by: an independent model tester of the operator's tools.
- Symptom: its bug was `still-failing` in the next `run`, if that started slowly.
- Cause: the deadline finished the old campaign before the next `run` could cancel it.
- Fix: `run` keeps the campaign id in `cluster/unreported-campaign` until it has printed the verdict. The next `run` cancels that campaign whatever its state.
- Test: `DeliveredVerdictTest.finishedCampaignOfAKilledRunIsNoReport`.
