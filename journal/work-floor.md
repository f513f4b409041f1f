# Exit 0 needs work that was done

## The problem

Independent model testers found several passes without work:

| bug | what happened |
| --- | --- |
| starved-campaign-passes | Of 20 campaigns on two slots, up to 10 passed a broken build, some after 70 transactions. `duration` was wall time. |
| full-disk-hides-new-cause | A new cause with a muted bug's fingerprint stayed in the spool. A stored finding of the fingerprint was taken to stand for it. |
| core-27 | Up to 20% of the seeds could be abandoned, with whatever they had found. |
| restore-forgets-lost-workers, restore-retracts-failure | A restore erased the records of lost workers, and findings that a client had seen. |

The rule against disconnected workers had three conditions, a detector of outages and a look at the groups. It still failed a correct build whose
only worker was killed twice (lone-worker-killed-twice), because the dead processes were a silent majority.

## The rule

`WorkFloor` is the least work for a pass. A campaign fuzzes until it has reached it. At the end the leader logs one `shortfall` text, and the state
stays `finished`. Logging it, instead of deriving it for each report, keeps the verdicts of older data and of archived campaigns as they were.

| choice | alternatives, and why not |
| --- | --- |
| Slot time is the leader's time of completed fuzz leases, up to the slot's next lease. | The worker's own measurement would also cover offline seeds, but needs a new field in every result, and cannot say when running seeds have reached the floor. Whole lease times count a result that waits for a full disk as fuzzing. |
| Running seeds count when the leader decides whether to go on. | With completed seeds only, each slot of an ordinary short campaign would get one more seed, and one more start of the target, just after `duration`. |
| The campaign stays in `fuzzing`, and a run may take the whole missing time. | Repeating the existing extension command would cut a starved campaign's runs at each extension's end, and bugs that need long runs are the ones that it missed. |
| The default floor is 90% of `duration`, and at most half of the time from submission to deadline. | One slot never gets 100%, so every such run would be extended. The default `duration` reaches the deadline, which no slot can fill. Counting from the start instead of the submission would pass a campaign that was queued until its last minute. |
| Only fuzzing counts. | Counting shrinks too would spare a one-slot campaign with findings its extension, but a night of retests would pass without a search. |
| The extension gives up after a lease timeout in which the whole farm held no task. | A bound such as `drain_timeout` fails campaigns that only wait their turn. Without any bound, a farm of paused workers blocks `submit --wait` for ever. |
| A campaign that has failed is extended for at most `drain_timeout`. | My first version extended every campaign. The 20 starved campaigns then took over 500 s, because those that had found the bug spent their slots on shrinks. With no extension at all, muting the bug of a short run on one slot would turn exit 1 into 3 instead of 0. |
| A result waits until each sample of its fingerprint keys is stored or declined. | Reading only heartbeats misses a worker that dies between two of them. Now an undelivered sample is a seed without a result. |
| A drain takes a seed from a worker after 10 s of silence, and the rerun may last as long as the lost run. | Waiting for the 60 s lease needs two minutes before every deadline, which a short campaign lacks. The former 10 s rerun could not repeat what a long run had found. |
| Every campaign that a backup holds unfinished cannot pass after a restore. | A counter that the waiting client compares covers only that client: `submit --attach` after the restore never saw the failure. The counter is reported too, so that the client marks its report `incomplete`. |
| A worker stores its id in its directory, and its successor names it. | Guessing from host names fails with several workers on a machine. The directory's lock proves that the predecessor has ended, and its spool is taken over. Its leases end at once. The record checker did not know that rule, so `ClusterFaultIT` failed when a restarted worker's seed was leased again after 3 s. The checker now permits it only if the holder made no call after its successor named it. |

## What was deleted, and what stayed

"Every issued seed has a result" covers the comparison of silent seeds with connected slots, the second majority test, and `OutageDetector`. The floor
covers the extension of a campaign whose retests left it no seed.

I expected the floor to replace two more rules, and it does not. A start counts as slot time, so a target with a start of 5 s reaches a floor of 8 s with
30 statements; `ExtensionPolicy` stays for that. And one surviving slot of 3,200 reaches the default floor, so the rule for a lost majority stays, unless
`core_time` or `seeds` says what is enough.

## Costs

- A campaign of under 20 minutes with a deadline fuzzes less: it now leaves two minutes, or a third of its time, instead of a tenth.
- A campaign on one slot that shrinks a finding fuzzes for longer than before, although it will exit 1. A later muting can turn that into a pass.
- A worker that dies for good just after announcing a sighting gives exit code 3, even if that sighting was of a muted bug.
- Offline seeds are no slot time, so `core_time` can be missed after a long outage of the coordinator.

Tests: `WorkPolicyTest`, `LostWorkersTest`, `OutboxTest.resultWaitsForAnUndeliveredSampleAlthoughItsFingerprintKeyHasAFinding` and `SubmitIT`.

## Machines that come and go

`core_time` already let a campaign pass after the loss of most workers. Two cases still gave exit code 3 with hours left: the loss of all workers for a
minute, and the loss of most under the default floor. A campaign with a deadline now waits in both. One without has no bound for the wait, so it ends as before.
