# proofs-3: a scan that waited for a lock was a read skew

- **Found by:** an independent model tester, on a lock-based engine and on Apache Derby.
- **Showed as:** a confirmed read skew under `monotonic-atomic-view`. A scan passed `b`, waited for `c`, and the holder wrote `b` and committed.
- **Cause:** the checker, the verifier, the searches of `check` and the exhaustive oracle all took the rows of one scan to be read at once.
- **Fix:** under that model, an observation constrains only later statements. The proof of a `partial-commit` after a quiet period had the same assumption, under every model, and now needs an earlier statement too.
- **Rejected:** ordering the rows by key, in the scan's direction. An engine may read in heap or hash order and then sort, or reverse a forward scan. The oracle's engines do so.
- **Cost:** one scan that shows half of a commit violates only `read-atomic` and stronger models, unless an earlier statement saw that commit.
- **Test:** `NarrowedRuleTest.scanMayWaitForACommitBetweenTwoRows` and `unknownCommitMayTakeEffectDuringAScanAfterAQuietPeriod`, and the [engine oracle](checker-engine-oracle.md).
  Two expectations with a single scan, in `ExampleTest` and `verdicts.txt`, stated the wrong rule, as did `Oracle`. Each expectation now has a second form, with an earlier read, that keeps the old verdict.
