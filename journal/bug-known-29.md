# `NightSequenceIT` ran no random sequence, and a night could issue no seed (known-29)

- Found by: a model that read the tests; the second defect by a failure of that test.
- Symptom: the test ran only two written sequences. One of them failed now and then, because a short night ended with 0 seeds.
- Cause: random sequences had been dropped after one met known bug 8. Retests and their cases can occupy all slots for a short `duration`, and only a campaign with a seed was extended.
- Fix: two seeded sequences run by default, and `ExtensionPolicy` also extends such a campaign. Cost: about four minutes of test time.
- Test: `NightSequenceIT`, `FuzzingExtensionTest.campaignWhoseRetestsConsumedItsDurationStillFuzzes`.
