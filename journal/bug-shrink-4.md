# shrink-4: label series are repeated until one passes

**Found by.** An independent model tester of the shrinker.

**Symptom.** A bug that fails 80% to 85% of the time ended `confirmed`, because each further finding, attempt and stabilized
variant got a series with the full error bound.

**Cause.** Nothing counted the earlier series. Even the first broke the stated 4%: passing at 54 of 60 without a decision of the
sequential test raised its computed error at 80% to 4.7%.

**Fix.** A series passes only by the test, whose bound is 3.5%. All further series share 0.5%: the one after p publications and
s failed series of its own publication gets the share 1/((p+1)(p+2)(s+1)(s+2)). The coordinator sends the flaky cases of the
cause in `flaky_case_count`. Pooling the counts was rejected, since a better schedule could then never be confirmed.

**Tests.** `ClaimsTest.allSeriesOfAFlakyBugShareOneErrorBound` (16 of 40 simulated campaigns were confirmed before),
`seriesWithSixMissesInSixtyRunsDoesNotPassYet`, `reliableScheduleIsConfirmedAfterManyFlakyCases`, and
`SchedulingTest.publicationAfterFlakyCasesIsToldTheirNumber`.

**Cost.** A further series takes at least 46 starts instead of 20.
