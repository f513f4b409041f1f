# shrink-12: different schedules and traces have one hash

**Found by.** An independent model tester of the shrinker, by reading the code.

**Symptom.** Schedules that differ only in keys such as `Aa` and `BB` counted as one, so a removal could go unchecked and a
cache could answer for the wrong schedule. Traces of a race block with such replies were merged before the checker saw them.

**Cause.** `Schedule.hashActions` and `Traces` used `String.hashCode` and the linear hash of records. The generator chooses keys
that collide in the former.

**Fix.** Both hash every character and field into 64 bits.

**Tests.** `ScheduleHashTest`, `TracesTest`.
