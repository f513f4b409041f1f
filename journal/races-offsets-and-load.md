# Races: offsets, shapes, load and the share of a campaign

The design of [races.md](races.md) published 7 of 15 races within a minute, unscheduled load sighted 9 sooner, the Python export
often missed, and one reduction could take minutes. All figures are single runs beside other load.

## Why plain load wins

| cause | evidence | change |
| --- | --- | --- |
| It races from the first second | A race run took the length of the short first runs. A default campaign on 4 cores sighted nothing of the easiest bug in 25 s | the fourth run races, for at least 10 s; the share rose from 10% to 15% of the runs |
| Any two statements meet | 92% of the blocks raced statements on one key | 30% of the blocks nest a whole writer, tasks and a reader in any statement. That gave the first sightings of `threaded-unlocked-scan`, and diluted cycles |
| It never repeats a shape | a round had 12 to 60 repetitions and three measurements | 8 repetitions, 8 more for each promising sign, and one measurement |
| Every statement races | a race run makes about 300 suspensions a second, and a third of them find user code | none |

Sightings in 10 s on one core, with a window of 0.2 ms in a Python server: 11 and 12 before, 7 and 9 with the new offsets alone, 14 with
nestings, and 21 to 23 with short rounds too. On the JVM engines the differences were within the noise.

The last cause remains. A window of a few instructions is hit once in 1,000 to 10,000 suspensions of the right statement. Not built:

- Unscheduled load in the runs with two cores. Its sightings have no block to repeat, and every ordinary bug would add more of them.
- Breakpoints at atomic instructions, which would make an atomicity violation one of about ten choices. They would miss data races,
  and the export would need them too.

A race that needs a switch of Python's interpreter lock had no sighting in 47,000 statements, since the suspended thread keeps that
lock. With `time.sleep(0)` in the window it had 24.

## Offsets

Offsets were multiples of a latency that two cold repetitions had measured. On PostgreSQL 82% of the suspensions came after the reply.
`OffsetSearch` now learns from the state of the thread and from the replies.

| variant | result |
| --- | --- |
| subdivide an interval next to a sample in user code | the samples clump: 1 to 23 hits in 400 repetitions of bug 17949, against 4 to 8 before |
| **draw from the whole span of those samples** | 1 to 16, mean 7.8, in 36 replays |
| inherit three samples from the previous block of that verb | 31% in user code against 25% on a JVM, and no gain on PostgreSQL; dropped |
| return to offsets that gave the recorded replies | mean 19, but still 0 in one of seven. A label needs the first hit, so this only inflates the estimate of the rate; dropped |

We expected the bisection of reply changes to gain 10 times or more. The timer's jitter of several microseconds is as long as a warm
JVM's whole statement, so it helps only long statements. Its gain was not measured alone.

## Priorities

A microbenchmark varied the session weights, the time slices and a pause before the request. Only the weights mattered: the timer preempted
the target in 0% of the tries if the target's session was heavier, 60% at equal weights, and 99% if it was lighter.

| nice value of the target's session, client on one core | suspensions in user code, PostgreSQL |
| --- | --- |
| 3; 7; 11; 19 | 27%; 34%; 62%; 74% |

The client's weight is divided among all cores that its session keeps busy, so no fixed value is both sufficient and harmless. Three
controllers that raised the value after late suspensions were tried. One mistook early suspensions for success, and made none in user code.
With the last, `RaceIT` did not end within 200 s beside two busy loops on its two cores, against 30 s without them: a session at nice 19
gets 1.5% of a busy core. The former controller had the same flaw, which probably explains the reductions of several minutes.

The session is now lowered only from the request to the suspension, and not at all in one race of five. That costs about 30% of the hits
on an idle core, and needs no controller. The kernel allows an unprivileged process ten such changes a second, so there the weight
alternates; that was not measured. On a saturated core, a window without a system call is still seldom hit: 43 hits in 1,200 repetitions,
against about 50% for a window that sleeps. `RaceIT` therefore has a sleep of 0.2 ms. It took 22 to 31 s, and 51 s beside the busy loops.

Those figures had a full weight between races, and a client with a session of its own. In a worker that was a regression, which only whole
campaigns showed. The session now returns to half of isofarm's weight on one core. `RaceIT` was not repeated beside busy loops after that,
and the export still returns to the full weight.

Seconds to a sighting and to a case, one default campaign each; a dash is none within 60 s:

| bug | controller, 4 cores | full weight between races, 4 cores | final, 3 cores |
| --- | --- | --- | --- |
| `threaded-unlocked-validation` | 7; 26 | 4; - | 12 |
| `threaded-early-timestamp` | 6; 39 | 53; - | 9 (4 cores) |
| `h2-race-root-update` | 8; 51 | 18; - | 10 (4 cores) |
| `je-race-lock-grant` | 6; - | | |
| reserved `threaded-double-table-creation`, `threaded-early-memtable-switch` | | -, - | 10, 15 |
| four other `threaded` bugs | | - | |
| bug 17949 | none in 150; then 10, and no case by 100 | 215; 279 | |

The final campaigns were ended after 12 to 30 s, before a case was in their reports.

## Publication

One default campaign each at 93d2ac83, on 4 cores that a test suite shared, with a load average of 80 to 95 on 32 cores. Times are
seconds. A campaign ended at its first case of a race, or after 75 s; on PostgreSQL after 300 s.

| bug | sighted | published |
| --- | --- | --- |
| `threaded-unlocked-validation`, `threaded-early-timestamp` | 8, 5 | 24, 27 |
| `h2-race-root-update` | 11 | 45 |
| `je-race-lock-grant`; the case looks like JE's own race | 12 | 67 |
| reserved `threaded-double-table-creation`, `threaded-early-memtable-switch` | 10, 50 | 48, 68 |
| `threaded-unlocked-flush`, `je-race-log-write` | 47, 8 | no |
| reserved `threaded-unlocked-cache-fill`, `h2-race-committing-bit`, `je-race-lock-release` | 36, 34, 9 | no |
| `threaded-shared-buffer`, `threaded-unlocked-scan`, `threaded-unregistered-snapshot`, `h2-race-transaction-id` | no | no |
| bug 17949 | 87 | no |
| bug 17949 on 8 cores, after a case of another bug at 59 | not recorded | 152 |

That is 4 of 15 within a minute, against 7 at 0ae82754 on 8 cores. More cores did not close the gap: at fc742bde on 8 loaded cores,
`threaded-unlocked-flush` was sighted after 57 s and `threaded-shared-buffer` not within 75 s, against 11 and 18 s. The two versions were
not compared under equal load, so a regression is not excluded.

PostgreSQL 14.12 had no anomaly in 300 s on 4 cores. It had one unexplained `hang` of a `GETFORUPDATE`, still unreduced at the end, after
76,008 operations of a run with 28 sessions and no races.

One campaign got SIGTERM within about a second of its publication, and its `report.json` listed the finding as pending. `run` polls the report
every 250 ms, or every second after two minutes, and not at shutdown. The next `run` with that `--out` reported and retested the case.

## The export

| defect | evidence |
| --- | --- |
| It listed the server's threads once, right after connecting | with a listing as fast as on an idle machine, 17 of 20 starts missed a thread. A missed thread is never suspended |
| Later servers inherited its single core and its timer slack | read from the code |
| Its session nice value was fixed at 10 | too heavy once the script's session keeps ten cores busy |

The original failing case was lost, and the cases at hand reproduced despite these defects, so their shares of the misses are unknown.

## Reduction

A blocked inner statement ended a race, and the next raced step began a second one. One published case of a race between commits
therefore named a read and a write. A repetition now has one race.

A candidate's repetitions are spread over the free slots, and a clearly higher rate lowers the count. The reducer's own check of single
removals was deleted, since the publisher makes it before the label.
