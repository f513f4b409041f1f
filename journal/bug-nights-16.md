# The webhook announced a group that no report has (nights-16)

- Found by: an independent model tester of sequences of nights.
- Symptom: a returning bug gave a call for its regressed group, and another for an introduced group that then vanished.
- Cause: the new case got a group of its own while the old case's comparison with the baseline was open, and the call was due at once.
- Fix: `Announcements` holds a call until no open comparison can change its route, and drops it if the ended campaign's report has no such failing, unmuted group. Cost: the call can come one comparison later.
- Test: `GroupEvidenceTest.groupThatALaterComparisonRemovesIsNotAnnounced`.
