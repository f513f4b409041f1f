# Shrinking drops the seed of a rare failure

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** A target exits at 2% of its reads, by chance. A sandboxed finding of it replayed exactly, but the three cases of three campaigns were
  `flaky`. One failed in 1 of 61 replays, and kept four needless `BEGIN` steps. The two that were inspected had no `seed` step.
- **Cause, not verified:** The shrinker accepts the removal of `seed` after a chance hit, without measuring the rate that remains.
- **Open:** There is no fix and no test. The group still failed on a changed build. Keeping the seed unless the unseeded rate is high should fix it.
