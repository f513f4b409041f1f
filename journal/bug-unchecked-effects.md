# unchecked-effects, putif-ignores-own-write: replies that nothing checked

- **Found by:** an independent model tester.
- **Showed as:** a pass of a `PUTIF` that replied 0 after its own transaction had put the expected value, of any read that `ROLLBACKTO` undid, and of a second `DELETE` that replied `+OK 1 row` again.
- **Cause:** an engine need not protect these replies against other transactions, so the lowering to effects dropped them altogether.
- **Fix:** they still give no edge. `HiddenReads` compares each with what its own transaction knew at that moment. Against an own write, a difference is `internal` at every level. Against an earlier read, it is a
  `changed-reread` if the level repeats reads and the key had only one other writer by then, so that no version can explain it. `HiddenReadVerifier` derives the same from the statements.
- **Rejected:** lowering a mismatch to a read of the only other possible value. Its anti-dependency would accuse an engine that does not track a mismatch.
- **Result:** two planted defects of `PUTIF`, a wrong 0 after an own write and without one, were each found in 4 of 4 runs of 30,000 operations.
- **Still unchecked:** a reply that some version of another transaction explains, however stale.
- **Also fixed:** the verifier rejected a true `no-valid-order` for a `DELETE` that counted a row of a key without any put, if a range delete covered that key. It now ignores range deletes of such keys, as the checker does.
- **Test:** `OperationEffectsTest`, with both sides of each rule, and the [engine oracle](checker-engine-oracle.md).
- **Cost:** The checker makes one more pass over these replies. All changes together left `check` at 1.1 s for 500,000 operations.
