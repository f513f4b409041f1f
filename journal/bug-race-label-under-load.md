# A native race earned its label from the load of its worker

- **Found by** `benchmarks/run check-record --replay`, on a night of 30 minutes on 400 cores with the yardstick's C++ engine.
- **Showed as** a race block of 2,800 repetitions that was `witnessed` with 20 of 20, and failed in 0 of 10 replays on an idle machine (P3). It was the only native case of 501.
- **Cause.** The block's outer statement was a `BEGIN`, which had already answered. The window lay in an inner `COMMIT`, which the loaded host had delayed over the next five steps.
  The race timer suspends only the outer statement, so the rate was that of the host's preemptions. The count expected 7 failures in a replay; a lightly loaded machine gave 0.8.
  The conversion into the sandbox also suspended only the outer statement. The wider search for a background race is skipped for a block that fails often, as this one presumably did under load.
- **Fix.** If no suspension of the outer statement fails, `RaceConversion` suspends each other statement that the recording shows as late. That search has its own budget,
  because a `COMMIT` that waits for the suspended statement would otherwise take four fifths of the first one's replays. The result is an exact case, whose label does not depend on load.
- **Test.** `SandboxConversionTest.raceBlockWithALateInnerStatementIsConverted`.

With `isofarm shrink`, the stored finding now gives an exact case of 3 transactions that suspends the `COMMIT`. Before, on a lightly loaded machine, the wider search gave a case
of 4 transactions with another cause, a lost commit.

## Open: without the sandbox

A block that cannot be converted still gets the count and the label that its worker's load gives.

| option | result |
| --- | --- |
| Make the late statement the outer one | 2 and 4 failures in 4,000 repetitions, with one and two inner statements, against 2 in 8,400 before. A count measured under load would still be too low. |
| Exchange the first two racing statements | 0 in 8,000. |
| Give no label to a hit with a late inner statement | Not built. A thread that is suspended after its reply, and holds a mutex, gives the same recording on any machine. |
| Give no label only if the outer statement had answered in time | Measured on the stored case at a load average of 120, and not built. In 9 of the 14 failing repetitions the outer statement was late too, and each of three replays had such a one, so the label would have stayed. |

`SandboxConversionTest.blockThatFailsOnlyOnALoadedHostGetsNoReliableLabel` is expected to fail.

## Cost

A second search, with its own budget, for a block whose first search fails.
