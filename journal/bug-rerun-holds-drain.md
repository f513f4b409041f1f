# A lost seed held the drain for 150 s

- **Found by** a night on 400 cores in which ten workers were cut off and three were killed. Fuzzing ended after 480 s, and the last seeds after 641 s.
- **Cause.** Every rerun got the time of the campaign's longest lost lease. That lease was a stalled run, and its age also included the 60 s of silence before its
  revocation. One such loss at any time of the night gave every rerun of the drain half of `drain_timeout`.
- **Fix.** Each seed stores how long its own lost run was heard of, within that run's time limit. Its rerun gets that and 5 s, the longest interval of heartbeats, or 10 s if
  that is more. While the campaign fuzzes, a rerun still precedes all new seeds, and may take the rest of the fuzzing time.
- **Gain.** In the tests' simulated farm, the rerun of a run of 12 s gets 17 s instead of 260, and that of a stalled run with a limit of 30 s gets 35 s instead of 100.
- **Rejected.** Reassigning after 10 s of silence while fuzzing too would start the reruns up to 50 s earlier. It would also discard the runs of every short partition,
  and the record checker's rule for P4 would have to be relaxed.
- **Left.** A run that is lost in the last second of fuzzing still adds 10 s and its own length to the drain. On 400 cores, 1% of the runs took over 25 s.
- **Tests.** `WorkPolicyTest.rerunInTheDrainLastsAsLongAsItsOwnRunWasHeardOf`, `rerunOfAStalledRunDoesNotExceedTheTimeLimitOfThatRun`.
  `PlacementTest.drainEndsEveryRunAndBoundsASeedWhoseLeaseReplyWasLost` expected the lease's age of 15 s for a run with a limit of 1 s, and now expects exactly the minimum of 10 s.
- **Cost.** Format 6 stores one duration for each lost seed. In a drain, a rerun ends after that time.
