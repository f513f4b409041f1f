# Deleting its findings made a rejected build pass

**Found by** an independent model tester.

**Symptom.** After `admin delete-findings`, a campaign that had exited 1 gave 0 and "No anomaly".

**Cause.** The gate skipped deleted findings, although their keys and replays remain.

**Fix.** A deleted finding that has failed on the tested build is judged like any other, and the report has the result in `build_decisions`. Its missing comparisons cannot be made, so they give 3 only in its own campaign, and only if no stored failure has its key. The simulation then found that deleting a successor revived an ended muting, because the predecessor counted as never retested; `FindingHistory.hasHadSuccessor` fixes that.

**Test.** `WaiverEditTest.deletionOfItsFindingsDoesNotPassARejectedBuild`, and the weakening `DELETION_ERASES_FAILURE`. Two tests had expected the pass: `GroupEvidenceTest.archivedFailureCountsAgainstItsBundle` and the oracle of `NightEventSimulationTest`. Both now require exit code 1.

**Cost.** A group whose findings are all deleted cannot be muted, so that build passes only with `accept` and `--fail-on introduced`.
