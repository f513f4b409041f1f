# preempted-open-is-missing-build: A waived build that worked "did not start"

- **Found by** a model developer, in a campaign of 20 s on two busy cores with two mutings. No worker had logged a failed start.
- **Symptom.** Exit code 3: "the waived build did not start for the triage of its sightings".
- **Cause.** Found by reading, and shown by the test. The coordinator preempts a run whose finding needs its slot. If that interrupted the opening of the waived builds, the result listed them as missing.
  A campaign with one sighting thus had all of its sightings uncompared.
- **Fix.** A preempted run lists only the builds that have really failed, as it did if the preemption came a moment earlier.
- **Test.** `GracePeriodTest.preemptionWhileTheBaselineIsOpenedDoesNotReportItMissing`.
- **Cost.** None.
