# One stall limited a worker to two sessions

**Found by** an independent model tester.

**Symptom.** A stall of 5 s during the set-up check limited all runs of a worker to two sessions, so a bug that needs four transactions passed.

**Cause.** `SessionLimitProbe` took two timeouts in a row for a limit on connections, and ran once.

**Fix.** Unless an error names the limit, the probe waits until the target answers again, and repeats itself until a round gets no further than the best one. A target with one global lock or with a silent limit pays 2 to 4 s more on each worker. The probe is not repeated later in the night, so a machine that is too slow for 680 statements in 10 s at the start still loses its extra sessions.

**Test.** `PreflightTest.stallIsNoSessionLimit`. `sessionLimitRestrictsSessions` checks the other side.

**Cost.** The 2 to 4 s above.
