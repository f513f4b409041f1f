# Escape sequences in a target's log reached the terminal

- **Found by:** an independent model tester of the clients
- **Symptom:** `doctor`, `run` and `fuzz` printed them unchanged.
- **Cause:** Only reports and `replay` escaped the target's text.
- **Fix:** Failure messages, verdicts, `doctor`'s problems and isofarm's own log use `ControlCharacters`.
- **Test:** `UntrustedInputIT.escapeSequenceInTargetLogIsPrintedAsText`
- **Cost:** None.
