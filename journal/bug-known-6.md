# known-6: A replay in which the finding's proof held was counted as a miss

- **Found by** farm drills; an independent model tester of the shrinker reproduced it on one machine.
- **Symptom.** Findings that replayed reply for reply ended as `not-reproduced`.
- **Cause.** Whether the checker's bounded searches find an anomaly depends on steps that its proof does not cite, and slices and reductions
  change those steps. `FailureMatcher` verified the finding's own proof only if the checker had reported some other failure.
- **Fix.** It verifies that proof whenever nothing else matches, in shrinks, labels, `replay` and retests. A schedule with a transaction at a
  weaker level is excluded, because only the checker knows the cycles that such a writer explains.
  [The checker's part](bug-refused-checker.md) covers those: of 15,066 proofs in simulated histories, it lost none when the history was cut to the cited transactions.
- **Test.** `ProofReuseTest`.
- **Cost.** One verification of a proof for each miss.
