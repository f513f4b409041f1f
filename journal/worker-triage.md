# Triage on the worker

## Problem

With several bugs on, the farm sighted most of them and discarded the sightings: storage admitted 592 of 17 million on 1,000 workers, and
only stored findings were replayed. On 40 drawn builds, 2ad86e63 examined 0.2% of its sightings and gave 171 of 200 bugs a case. The 17 builds
with a miss (67 of 96 bugs) were the development set. They were selected on misses, so a rerun of the old commit would score higher there.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| where triage runs | after the run, inside the seed's lease | a job class of its own: the queue is local, so the leader would need to know each worker's. Inside the lease, `max_instances`, preemption and offline fuzzing apply unchanged |
| who knows the causes | each worker learns them from its own reductions | replicating them, as before: it saves one reduction for each worker and cause, and cost a versioned protocol and a field of the snapshot. Not measured |
| what the leader decides | three findings of each opaque sample key | the novelty threshold of [sample-admission.md](sample-admission.md), with its pressure and budgets, which is deleted |
| what is uploaded | the full history and the reduction | only the slice: smaller, but P1 promises the history, and a slice from a reused process may not fail on a fresh one |
| how a baseline is named | a definition id, `c3` or `c4-baseline` | a second kind of build. Workers already open the builds of other campaigns |
| how a regression is marked | a prefix of the cause key | a flag: every comparison of keys would have had to include it |

## Attempts

Each row is one run on the development set: 8 idle cores, 2 minutes. Two runs of one commit differ by about two bugs.

| commit | change | with a case, of 96 | as a best case | replayed | median drain |
| --- | --- | --- | --- | --- | --- |
| 2ad86e63 | | 67 | 59 | 0.2% | 31 s, on all 40 builds |
| 197e1298 | slice, controls, reduction; one budget of 2 s and at least 16 replays | 77 | 68 | 34% | 180 s, the limit |
| 2daed2f8 with the changes of 59270115 but its limit on findings | separate budgets, fewer undecided uploads, finer variants, slices without sleeps | 80 | 67 | 52% | 40 s |

The second step changed several things at once, so their single gains in bugs are unknown. The triage log separates their costs:

- **Screening had a heavy tail.** A slice took 4 to 8 ms in the median and 40 to 70 ms on average, because slices kept the run's sleeps, and
  single controls took up to 25 s. A budget of 125 ms, which counts a schedule's sleeps in advance, and slices without sleeps together raised
  one H2 build from 2,763 to 5,592 examined sightings.
- **"At least 16 replays" was a mistake.** It was meant for slow targets, and allowed attempts of 46 s on fast ones. The budget now follows the
  measured time of a statement.
- **Halving the priority did not hold back retries.** Novelty spans six orders of magnitude, so unfinished attempts took 34% to 79% of the
  reduction time. They now have an account of their own, with a fifth of the time.
- **Uploading undecided sightings ruined the drain.** They are by construction the costliest findings, a drain waits for four attempts at each,
  and there were three for each anomaly name. Now there are three in all, after the last local attempt.
- **A fixed budget failed on PostgreSQL.** With 17.6 against 17.7 on a loaded machine, controls took 214 ms in the median, and 68 of 70 ended
  without a result. Each budget now grows until two thirds of its attempts finish. That run still gave one introduced group, with a case after 35 s.
- **Further variants were found but not published.** One H2 build had 10 variants and 4 cases, since they had 5% of the cores and no drain waited for
  them. They now use the share of reductions, and a drain waits for a third of the fuzzing time. That costs fuzzing up to 5 points of the core time,
  so `QueueSimulationTest` requires 55%, 70% and 75% where it required 60%, 75% and 85%, and allows the longer drain.
- **Then there were too many:** 47 variants of one cause in 2 minutes. The findings of a cause now grow with the logarithm of the time.
- **A kill bug has about 15 fingerprint keys,** and its drain waited for 42 reductions. After nine findings, a key gets one unexamined finding.
  Kill bugs still drain for over 100 s.

My first guess, that examining more sightings would find the missed bugs, was only half right. Of the 29 misses of the old commit, 5 were not
examined and 15 had slipped. Of the 16 that remained on the development set, 7 were merged with another bug, 4 slipped, 2 were dismissed and 3 were not sighted.

## Time between fuzzing and triage

Triage gets 4:1, and 1:1 once the last seven eighths of its time gave no new cause. Six development builds, 8 minutes, one run each:

| rule | bugs with a case, of 37 | sightings | replayed | statements a second, summed |
| --- | --- | --- | --- | --- |
| always 4:1 | 30 | 576,000 | 205,000 | 69,000 |
| 1:1 when unproductive | 29 | 858,000 | 194,000 | 102,000 |

One bug is within the noise, and the second rule fuzzes half as much again, which a bug that is rare among the statements needs. It lowers the
replayed share of a long campaign below the goal of a half. To get the first rule, raise `UNPRODUCTIVE_TIME_FACTOR`. Other ratios, and the
limit of 256 sightings for a run, were not compared.

## At 1,000 workers

The first drill replayed 53% of 3.1 million sightings, the same share as 8 cores. But each new variant made a worker offer at once, and each offered
fingerprint read the replicated state: 17,199 offers for 243 findings blocked the thread that applies the log for 18 of 30 s. Offers now use an immutable
copy, and only a new cause is urgent. [farm-scale.md](farm-scale.md) has the drills.

Two findings of that drill never reproduced, although every reply recurred. Their proofs derived a version order for a blind delete, and the checker
found nothing in the stored history, which ended with the proof's last step. Such proofs now keep the whole checked prefix. The checker's dependence on later
steps remains, and this change has no test of its own. The second drill showed the same for a `no-valid-order` proof, which now keeps its prefix too; no drill has followed that.

## Left

- Splitting the history into transactions, once for each sighting, is half of triage's Java time. One split for each run would nearly double the screening rate.
- The first case of a race or kill bug takes 20 to 100 s. Its fresh replays dominate, and other slots reduce duplicates meanwhile.
- A race block whose bug needs a timer can replay 8 of 8 and still miss in six reductions, each of which takes minutes in `SliceSearch.searchRaceBlock`.
- Known causes are published again every night, which lengthens the drains of later nights.
