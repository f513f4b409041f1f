# Five well-formed files got a wrong verdict

- **Found by:** an independent model tester of the checker
- **Symptom:** A false pass without invocations, and false alarms after a skipped write, another spelling of a value, a `clear`
  step and a raced commit.
- **Cause:** Each reader dropped a fact without recording that.
- **Fix:** A commit without an invocation makes real-time models inconclusive. The keys that a skipped write names are not
  checked. Maps, sets and numbers are normalized. A key that is used again after `clear` is refused. In a file
  without a `format`, a raced step ends as late as possible. In isofarm's own files, a missing `blocked` is a measured fact.
- **Test:** `FileVerdictTest`
