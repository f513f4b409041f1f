# shrink-9: a removal whose anomaly the checker misses stays in a case

**Found by.** An independent model tester of the shrinker.

**Symptom.** A lost update between a blind delete and a write kept a needless read, and was called 1-minimal.

**Cause.** The exact search started only from reads that the edges do not explain, and without that read there was none.

**Fix.** It also starts from blind deletes. A history of up to 8 transactions without another anomaly is searched as a whole.
That is in the checker, so removals, labels, `replay` and `check` agree. Violations that no proof can express, such as those
with an unknown outcome, are still missed.

**Tests.** `OracleTest` requires that no invalid history of list appends with known outcomes is missed; one was under each
snapshot model.
