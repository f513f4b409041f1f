# core-15: A used idempotency key returned another campaign (also operator-6)

- **Found by** two independent model testers.
- **Symptom.** A second campaign file with the same `--key` never ran, and got the first one's exit code.
- **Cause.** Only the target, bundle, isolation and model were compared.
- **Fix.** The leader also compares the name, search, baseline and duration, before and after its commit. Old logs apply as before.
- **Test.** `RepeatedRequestTest.usedIdempotencyKeyRefusesAnotherNameOrDuration`.
