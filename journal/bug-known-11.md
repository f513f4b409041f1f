# A group lapsed after the sightings of one run (known-11)

- Found by: a model that read the journal and the manual.
- Symptom: 300 sightings from one run lapsed after a hundredth of the next night, with the bug still present.
- Cause: the rule of three treated sightings as independent, but they cluster within runs. It also added the sightings of all fingerprint keys of a provisional group.
- Fix: the rate is that of runs with a sighting (`SightingLedger.runCounts`, format 4). Cost: lapses need more fuzzing.
- Test: `GroupEvidenceTest.lapseCountsRunsAndOnlyFuzzingThatCanReachTheBug`.
