# proofs-2: a weaker read started a real-time edge

- **Found by:** an independent model tester.
- **Showed as:** `vanished-write` on a correct engine. A read committed transaction read an unknown commit, and a later serializable snapshot lacked it.
- **Cause:** a weaker transaction has no real-time order, but only the reader that missed the write was tested for its level, in the checker and in the verifier.
- **Fix:** the witness must have real-time order too. The checker takes the first such witness, so an earlier weaker one hides nothing.
- **Test:** `NarrowedRuleTest.weakerLevelExcusesTheHistory` and `weakerLevelDoesNotExcuseTheHistory`, and the [engine oracle](checker-engine-oracle.md).
- **Cost:** A vanished write whose only witness is a weaker transaction is not reported.
