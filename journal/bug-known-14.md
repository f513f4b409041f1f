# Real defects counted as noise

- **Found by:** A model review of the journal and the manual.
- **Symptom:** Exit code 0 for a server that closed the connection at 70% of its deletes. `commit failed (2101)` and `commit failed (4100)`
  shared a group. A warning about inotify's "No space left on device" at the start made every crash inconclusive.
- **Cause:** Only an outcome that recurred at the same step about 9 times in 10 was a failure. A code needed a word such as "code", and the
  whole log counted as a sign of a full disk.
- **Fix:** A second sequential test counts all statements of the operation's verb in the repetitions, and sets a share of 25% against 5%, or 10%
  if no other verb loses a connection. It excludes `COMMIT`, so random unknown commits pass, and `BEGIN`. A connection that was idle for 100 ms
  counts in neither test: a lock wait of another session had made an idle timeout replay. A crash in a repetition is a failure of the run.
  A number that is all the detail of a failure is a code, unless it is in an unknown outcome or takes over three values in a run: a model tester
  showed that a transaction id there hid a failure. A shrink [tests](bug-shrink-swaps-error-code.md) whether it is an id. Log lines that precede readiness explain nothing.
- **Test:** `ErrorClassificationTest`, `ErrorTextsTest.errorCodesWithoutAMarkerStayDistinct` and
  `VaryingErrorTextTest.storedErrorWithAMaskedCodeStillReproduces`.
- **Cost:** about 700 statements of the verb before a share of 10% is accepted.

| remainder | state |
| --- | --- |
| commits that are unknown in under three quarters of their repetitions; closes at under 7% | No fix: a correct target's noise gives the same replies. The expected failure is `connectionThatClosesAtFewDeletesIsFailure` |
| an error that names a limit, only in large transactions, without `target.limits` | No fix: a correct target with that limit gives the same replies. An earlier, larger commit proves nothing, since limits on memory and locks are shared. The expected failure is `defectThatNamesALimitInALargeTransactionIsFailure` |
| a comparator bug | No fix: a collation gives the same replies. Exit code 2 fails the gate |
| a harmless full-disk line that first appears after the start, and a crash | The run is inconclusive. Free space is no evidence, since other instances free theirs at once |
| the recovery probe's writes hide a counter that recovery set back | 60% of the outages read the acknowledged keys, and write new ones, before the probe that ends them |
| a write that is refused only at `COMMIT` after a restart | Fixed. A commit outside the history would be a false anomaly, so each `RefusedKey` is overwritten after the last step of a run or replay. The test is `FaultReplayTest.keyThatIsRefusedAtCommitAfterRecoveryIsHang` |

## Pooled rates

The fix above left two false passes with default settings. An assertion that closed the connection at 9,595 of 31,980 commits gave exit code 0,
and so did one at 972 of 25,028 deletes. Each run decided alone, with two hand-written sequential tests that excluded `COMMIT` and ignored
rates under 5%. The table's "no fix" was wrong for both: a single run cannot tell them from noise, but the counts of all runs can.

| option | result |
| --- | --- |
| every closed connection outside a fault is a failure | not built. It is the simplest reading of the protocol, but an election on an overloaded machine would fail a correct cluster, and the manual had promised that chance is tolerated |
| sum the counts in the coordinator | not built. The verdict would have no finding to shrink, and a replay on a developer's machine would need a second rule |
| a third sequential test, for commits | not built. Each run would still start from nothing |
| **one tally for each build in each process, which every executor feeds** | chosen. Races, the proxy, replays and shrinking all use the same rule, and both sequential tests are gone |

A worker's tally loses nothing against the farm's: the lowest rate that counts, 0.01%, needs about a million statements.

One bound, Chernoff's at 1e-9, serves all four tests: the cap on closes, the comparison of two verbs, the cap on unknown commits, and the
recurrence at one step. The thresholds are judgments. A target that closes up to 1% of *all* statements' connections alike passes, because its
replies equal those of the stand-in's `--dropped-connections`, which counts as correct. So does one with up to 10% unknown commits.

Three things would have biased the counts against correct targets:

- **Crashes** close connections. An outcome is counted only after the next health check, and a run that ends in a crash drops these failures.
- **Outages** fail many statements in a row. Such a series counts once for each verb.
- **Idle timeouts.** A fixed 100 ms would exempt every statement of a slow target. A statement is left out, answered or not, only if its idle time
  also exceeds the mean that connections have survived, which any timeout does.

An independent test found a fourth: **stale connections**. A node that closes a client's connection when its own to a peer has been reset does so after
the recovery and always at the same verb, so the comparison of two verbs counted it against the target. The first guess, a follower that forwards each
session and so closes at `BEGIN`, passed with 203 closes in four minutes, presumably because those sessions had been idle throughout the fault. A node that
notices at its next commit of writes has no such exemption. After a disruption, a session's statements are now left out until its first commit of writes or
its first unknown outcome. Sharing the allowance of one error for each peer was rejected, since a node can have one upstream connection for each session.
The test is `ErrorClassificationTest.connectionThatAFaultLeftStaleMayClose`.

### Getting a case

The first version treated the outcome like `-ERR`. At 30% of the commits that gave a flaky case, 5 of 10. At 4% of the deletes the campaign exited
with 1 but had published nothing after 5 minutes of drain: the reduction reached one operation, and the publication then spent its time on a
schedule that fails once in 25 starts. Repeating such a schedule silently inside the replay was rejected, since a recorded `-CLOSED` also marks
every statement that a crash left unanswered, and the label would not hold for a plain client.

Race blocks already had what was needed: an explicit repeat count, sized from the measured rate. The shrinker now first tries the failing
transaction as a block without a race. The same campaign then published `BEGIN; DELETE` with 220 repetitions after 17 s, 20 of 20. A new process
has an empty tally, so a block goes on repeating while its recorded outcome has recurred and is still undecided.

### Undeclared limits

An error that names a limit in a large transaction can be a correct refusal or a leak, and only the user knows which. It now gives exit code 2.
To throw at the first such error was rejected, because the rest of the night would find no other bug. The run's statistics carry the text instead.

### Replays of other cases

At first an excessive rate made every replay with such an outcome fail. A lost update's replay on a build whose commits are all unknown then exited with 3
or with 1, depending on whether the tally crossed its bound within the 20 runs. A replay now fails only for an outcome that its recording has too.

With 3% of all statements closing, the cases were flaky, 5 and 3 of 10: a block ended at its first failure, which was often another verb's. It now ends
only at the outcome that it records. The exported Python script does not measure rates, and exits with 3 for such a block.
