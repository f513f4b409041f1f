# proofs-4: range deletes exhausted `check`

- **Found by:** an independent model tester.
- **Showed as:** no verdict after 180 s and 4 GB, on 500,000 operations of a log that is truncated from its first key.
- **Cause:** each range delete became a delete of every key that the history ever writes in its range: 300 million accesses.
- **Fix:** beyond a total of 1,048,576 keys, or one for each operation, `RangeDeletes` keeps for each key the range deletes that overlap an access of it, and two of each outcome and level before and after.
  The rules distinguish only no deleter, one and several, and in real-time order the others explain no further result. The two proofs that need all deletes of a key are not attempted on a key with
  omitted ones: `no-valid-order` with a delete, and a lost write from a nil read.
- **Rejected:** dropping the nil reads of such keys, which hides stale reads; and one synthetic unknown deleter, which every consumer of transaction ids would have to know.
- **Wrong at first:** a transaction with two range deletes kept only the first, and the verifier rejected a proof that cited it as the last write. The oracle showed that in 1 of 5,400 histories.
- **Result:** 4 s and 740 MB for the tester's history, and 5 and 7 s for a valid log that is truncated after every tenth and every entry. It takes 2.7 s without any delete.
- **Cost:** without real-time order, a stale read gets no proof if only an omitted delete is ordered before it. `check` therefore exits with 3 if it has omitted deletes and no model with real-time order holds.
  A Jepsen export names the omission.
- **A regression, found by an independent model tester:** the first version had a total of 65,536 and no such exit code, so a read skew in 811 operations passed.
- **Test:** `RangeDeleteScaleTest`, `EngineOracleTest.omittedRangeDeletesGiveNoFalseProof`.
