# Shrinking drops the seed of a rare failure

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** A target exits at 2% of its reads, by chance. A sandboxed finding of it replayed exactly, but the three cases of three campaigns were
  `flaky`. One failed in 1 of 61 replays, and kept four needless `BEGIN` steps. The two that were inspected had no `seed` step.
- **Cause:** The `seed` step was a unit of the reducer. One hit of the removal under a drawn seed sufficed, and nothing recorded that seed. Most slices
  lacked the step from the start.
- **Fix:** The step is set-up, and every hit keeps the seed that gave it; see [sandbox-cases.md](sandbox-cases.md). Measuring the unseeded rate before
  the removal, as first proposed, would still have published cases that fail in 9 of 10 runs where 10 of 10 is free.
- **Test:** `SeededShrinkTest`, of whose 24 cases 21 failed before the fix.
