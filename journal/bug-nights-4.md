# One failed replay ended all comparisons with the baseline

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** After one failed start of the baseline, or one slice with a fault that the baseline lacks, an added bug with an old
  bug's cause passed.
- **Cause:** `SlotReplays` and `SlotBuilds` disabled the baseline for the whole campaign at any exception, and told nobody.
- **Fix:** An unsupported schedule affects only itself. A replay has three attempts, after which triage backs off for ten times
  their duration. A result that lacked the baseline says so, and the campaign then has `introduced: null` in place of `false`. The
  publication of an introduced finding fails and is retried, instead of going on without the baseline.
- **Test:** `SightingExaminerTest`, `GroupEvidenceTest.abandonedComparisonLeavesIntroducedUnknown`
