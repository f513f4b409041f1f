# A committed transaction excused the hang of a cancelled statement

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** A GET of an unlocked key hung once, and its client disconnected. If another client then read that key and committed, `proxy` exited with 0.
- **Cause:** `CancellationCheck.hasKeyConflict` counted each session's last transaction, even if it had ended and held no lock.
- **Fix:** It counts only the transactions that were open at the cancellation. The run is inconclusive.
- **Test:** `ProxyVerdictIT.endedTransactionOnTheSameKeyDoesNotHideHang`
- **Cost:** One more pass over the steps for each cancelled statement whose wait does not recur.
