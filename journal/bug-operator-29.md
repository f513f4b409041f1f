# operator-29: a repeated `submit` with only a `deadline` is refused or duplicated

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** With the same `--key` it exited 2, and without one it started a second campaign.
- **Cause:** The fix of core-15 compared durations, and the default duration depends on the time of the call.
- **Fix:** Two campaigns that both fuzz until their deadline count as equally long.
- **Test:** `RepeatedRequestTest.usedIdempotencyKeyAcceptsADurationThatFollowsFromTheDeadline`.
