# native-background-race: A native finding in which a thread lost a race by chance never got a case

- **Found by** the nights on 400 cores of [time-account](time-account.md), and the second drill, whose record check failed P5.
- **Symptom.** Thirteen proved findings of 6 to 103,000 operations stayed pending. Their attempts took 60 to 700 s each, and the drain timed out with 95% of the cores idle.
- **Cause.** No slice fails without the race, and the whole history fails only at times, or only with its timing. The conversion to the sandbox handled only statements that were sent together, and
  suspended only the first of them. One chance hit of a long slice also started a reduction with a budget of 150 replays.
- **Fix.** `BackgroundConversion` searches for a suspension around the proof's statements; [background-conversion](background-conversion.md) has the design. A long native slice must fail a second time before it is
  reduced, and the whole history in two of three replays, which all questions of an attempt share.
- **Tests.** `SandboxConversionTest.nativeFindingThatNeedsASuspendedBackgroundThreadIsReduced`, `BackgroundConversionTest`, and `PreemptionIT.nativeFindingOfABackgroundRaceGetsAnExactCase`.
- **Cost.** A long native finding that no slice reproduces takes one more replay, in the sandbox. If the search misses, the first attempt takes up to 27 s longer, and each later one 53 s.
- **Open.** A race that needs two suspensions, or a statement on a key that the proof does not cite, still stays pending (`native-race-beyond-slice`).
