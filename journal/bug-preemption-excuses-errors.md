# preemption-excuses-errors: the text of an error decided whether a suspension excused it

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** Any error after 100 ms passed unless its text named a defect, and so did any error that named a timeout.
- **Cause:** Two regular expressions in `Preemptions`.
- **Fix:** [Controls](excused-failures.md#errors-in-a-race-run) decide, whatever the text.
- **Test:** `PreemptionReplayTest.errorAfterALongSuspensionIsFailureUnlessTheDelayCausesIt`, whose races answer "timeout" and whose timeout answers "corrupt", and `shortTimeoutOfAWaitForASuspendedThreadIsNoFailure`
- **Cost:** A server that answers `-ERR busy` without waiting is now reported. The protocol asks for `-ABORTED`.
