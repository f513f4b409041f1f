# known-18: labels that do not follow the rule of 9 in 10 (partly open)

**Found by.** A model that read the journal and the manual.

**Symptom.** Rates near 90% get either label. A long case under random aborts is `flaky` with 20 hits of 20. A campaign can end
before the finding behind a case has a label of its own.

**Cause.** No finite series separates 89% from 90%, and a rate can depend on the load. A hit after a retried filler transaction
is no hit for a plain client, so `confirmed` would be false for it. The label of a finding is an optional job.

**Fix.** The error bound now holds, also over repeated series ([shrink-4](bug-shrink-4.md)), and all fresh replays are alike
([shrink-1](bug-shrink-1.md)). A first series passes with the computed probabilities 0.03, 0.15, 0.53 and 0.95 at rates of 80%,
85%, 90% and 95%; ten runs with nine hits would give 0.38, 0.54, 0.74 and 0.91. A drain now waits
for the label of each case's finding, and stops its optional shrinks once nothing else holds it. Two labels of `retry-applied-twice` took 18 and
20 minutes after one minute of fuzzing, so that wait is limited to the fuzzing time, or 20 s if that is longer. An unlabeled finding is never called confirmed.

The rest cannot be fixed:

- A series of n runs passes at 89% with at least (89/90)^n of its probability at 90%, so no finite series follows the rule exactly.
- A finding's label takes ten replays of its whole history, each with up to eight elections. An unbounded wait would fill most drains of such a target,
  and the drain timeout would still end it.

**Cost.** A longer drain, within that limit.

**Tests.** `SchedulingTest.drainWaitsForTheLabelOfTheFindingBehindACase`, `furtherVariantYieldsItsSlotOnceOnlyALabelHoldsTheDrain`.
`drainWaitsForALabelThatTakesLongerThanTheFuzzing` is expected to fail.
