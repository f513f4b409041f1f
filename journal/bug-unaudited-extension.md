# A block run supplied the evidence for a pass

**Symptom.** On an overloaded machine, a 5 s campaign at read committed passed a build that drops every delete. It had 5 seeds, 4,613 statements
and only 15 coverage patterns.

**Cause**, inferred from those totals and not reproduced. A late start cut the first three runs to nearly nothing, so the campaign was extended. Its fourth run is a
block run, which reports no patterns. That run reached the evidence floor, which ended the extension. A block run has no write audit, and without real-time
order only the audit proves a lost write. Runs of 1,500 operations sighted the bug with 0 of 2 seeds as block runs, and with 2 of 2 as scenarios
and as stress runs. An ordinary run of 300 operations sighted it.

**Fix.** While the finished runs with an audit total fewer than 2,500 operations, the default share of native races is deferred.
The first runs of a campaign are unchanged, since no run has finished then. `RacePolicyTest` covers the rule.

Rejected: leaving block runs out of the evidence counts, because a campaign with `race_share: 1` could then never pass.

**Not fixed.** With starts delayed by 5 to 15 s on purpose, the same campaign passed that build on 384 statements before the fix and on 512 after it, all from ordinary runs.
The evidence floor is 25 committed writes and 25 reads, and only `core_time` or `seeds` requires more.
