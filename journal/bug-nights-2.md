# A night that decided nothing became the baseline (nights-2, core-8, operator-7)

- Found by: three independent model testers.
- Symptom: after a cancelled, empty or timed-out night, the bug that it added had `introduced: false`, and the next night exited 0.
- Cause: the baseline was the latest campaign that was not cancelled or failed at the moment of submission.
- Fix: `BaselinePolicy` accepts only a finished campaign with a seed and a complete comparison of its own, and `StartCampaign` chooses again. Cost: while a failing group stays at `introduced: null`, the baseline does not advance until its bundle expires.
- Test: `DeliveredVerdictTest`.
