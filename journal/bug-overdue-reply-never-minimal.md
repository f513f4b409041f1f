# overdue-reply-never-minimal: A deterministic stale read got no case

- **Found by** an independent model tester, with a cluster whose `BEGIN` answers after 3 s of a partition.
- **Symptom.** Its findings ended as `not-minimal`, although 516 of 696 fresh replays failed.
- **Cause.** A sandboxed replay waits a quarter of `statement_timeout` for a due reply, and then records that wait as a sleep. The check of 1-minimality removed the sleep, the replay added it again and failed,
  and the publication went on with the same schedule until its limit of rounds.
- **Fix.** A replay that has added a sleep is no hit for the removal of a sleep. The claim of 1-minimality does not cover sleeps.
- **Test.** `OverdueReplyTest`. The tester's script now gets a case.
- **Cost.** Such a case keeps its sleep.
