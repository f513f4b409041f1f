# A pass counts operations, and not only time

## The problem

[The work floor](work-floor.md) counts slot time. Starts, a busy machine and runs that test only races all use that time. Builds passed after 384 statements, after 367
transactions without a large one, and with 7 of 126 deletes closing the connection. Only 25 writes and 25 reads were required.

## The rules

| rule | reason |
| --- | --- |
| Without `seeds`, a pass needs 2,500 operations in runs without races. | An ordinary run of 300 operations sighted the dropped deletes. Race runs have no large transactions, and block runs no audit. They count only if `race_share` asks for them. |
| A campaign without faults or findings is extended twice toward 8,000. | Runs of 1,250, 2,500 and 4,000 operations met a limit of 30 writes with 10, 11 and 11 of 12 seeds. A longer run hardly helps, but a second one does. |
| Extensions go on for up to an hour, if the campaign's rate can reach the floor in that time. | Three doublings of a short `duration` do not suffice at 100 ms a statement. |
| A rate of closed connections or unknown commits that is excessive at 5%, but not yet at 1e-9, extends the campaign. It exits 3 if it cannot. | At 4% of the deletes, two closes suffice for the suspicion. One close in 200 statements of a verb does not. |
| That needs a quarter of the workers. | Each worker has its own tally, and one of 400 is always suspicious. |
| A deadline lowers the floor to no less than half of `duration`. | It was half of the time left, however little that was. A `duration` that defaults to the time until the deadline cannot be told from a stated one, and one slot cannot fill it. |

An extension has only runs without races. A campaign that has failed is not extended for these rules, so a test of a broken build takes no longer.

## Rejected

- Subtracting the starts from slot time leaves the busy machine and the race runs.
- A floor of 8,000 operations would take a slow target 20 minutes on one slot.
- Adding the operations to `WorkFloor` would issue new seeds while the deciding runs are still under way. `ExtensionPolicy` first collects them.
- The report's error counts cannot replace the workers' tallies, because they include idle and stale connections.

## The default floor

One slot of a large farm still reaches the default floor. A floor from the previous night's work would fail each farm that was made smaller on purpose, and a first
night has none. `core_time` states what is enough, and the loss of most workers already prevents a pass. A campaign with `seeds` is never extended, so neither rule applies to it.

## Clocks and incomplete reports

Two promises had left the manual without a reason, and both hold. `WrongClockTest`, `CampaignRulesTest.deadlineHoldsAlthoughTheLeadersClockIsWrong` and
`LeaseRulesTest.leadersWithSkewedClocksNeitherExpireLiveWorkersNorKeepDeadOnes` cover wrong clocks. `ReportWriterTest.incompleteReportNeverPasses` and `SubmitIT` cover incomplete reports.
