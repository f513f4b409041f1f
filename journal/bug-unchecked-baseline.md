# A night with a lost sighting or an unfinished retest became the baseline

- Found by: an independent model tester of the operator's tools, by reading.
- Symptom: that night exited 3. Its added or returned bug then had `introduced: false` in every later night.
- Cause: `BaselinePolicy` examined only the failing groups.
- Fix: it also skips a night that lost a sighting, or did not retest a case that had been absent. Cost: the baseline advances only after a night that finishes those retests.
- Test: `DeliveredVerdictTest.campaignWithALostSightingIsNoBaseline` and `campaignThatDidNotRetestAFixedCaseIsNoBaseline`.
