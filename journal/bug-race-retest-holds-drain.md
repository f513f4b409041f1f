# The retest of a fixed race held the drain

**Found by** a model that tried isofarm as a new user, on WiredTiger.

**Symptom.** The retest ran for over 18 minutes on one slot, and the correct build got exit code 3.

**Cause.** One slot tried all locations, and the original finding needed one survey replay for each of its preemptions.

**Fix.** The locations run side by side, and the preemptions share their surveys. [retest-speed](retest-speed.md) has the options and the figures.

**Tests.** `PreemptionReplayTest.preemptionsOfALongHistoryShareTheirSurveys` and `listedLocationIsReplayedWithoutASurvey`; `SeededRetestTest.eachLocationIsTriedIfTheSlotsRankThemDifferently`,
`neighborsOfARaceNeedNoSurvey` and `comparisonOmitsTheLocationsAtWhichAFailureWouldBeAnotherRace`; `CompareTaskTest.helperReplaysOnTheStoredBuildThatItsJobNames`.

**Cost.** A retest takes the idle slots while it runs.
