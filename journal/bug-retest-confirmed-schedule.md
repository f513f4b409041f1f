# retest-confirmed-schedule: a retest passes while the confirmed schedule fails

**Found by.** An independent model tester of the fix of known-16.

**Symptom.** `retest` said `fixed` on a build on which `confirmed/ID.json` failed in every run.

**Cause.** Retests replayed only the flaky case, which since that fix lacks the sleep that makes it reliable. The coordinator
also dropped a reliable schedule that was only `witnessed`.

**Fix.** `retest` and the retests of a campaign replay both schedules, and the coordinator keeps a witnessed one.

**Tests.** `ShrinkDirectoryTest.listsTheConfirmedScheduleOfAFlakyCaseForRetest`,
`ChangedCampaignTest.flakyCaseIsReproducedWhileItsConfirmedScheduleFails`,
`SchedulingTest.witnessedScheduleIsOfferedBesideAFlakyCase`.
