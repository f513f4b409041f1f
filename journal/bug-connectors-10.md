# The EDN export of a lost commit was valid, without a warning

- **Found by:** an independent model tester.
- **Symptom:** `check --model serializable` passed the exported history.
- **Cause:** The proof rests on a `quiesce` step, which Jepsen's format cannot hold and `JepsenSubset` did not list.
- **Fix:** The export warns of omitted quiet periods.
- **Test:** `JepsenWriterTest.omittedEvidenceOfALostCommitIsReported`.
- **Cost:** One more warning, and no work.
