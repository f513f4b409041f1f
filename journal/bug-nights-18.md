# A replay on a second older build closed the tested build (nights-18)

- Found by: two independent model testers, of sequences of nights and of the core (core-11).
- Symptom: with one slot or `max_instances: 1`, a group lost `introduced` and its first bad build, and the report showed no failed job.
- Cause: a slot keeps two builds open and closes the least recently used. `BackdateTask` used its own build without marking it as used.
- Fix: the task marks its own build before it opens another. A comparison that failed in every attempt appears as the case's `unusable` baseline result. No cost.
- Test: `BackdateTaskTest`, `GroupEvidenceTest.failedComparisonAppearsInTheReport`.
