# One job queue, decided by the leader

## The problem

The log held lease requests, and every replica chose the job again when it applied one. Replaying one log with a shrink
share of 0.125 instead of 0.25 turned 10 cases into 5, without an error. The policy itself was five slot shares, standby
slots, and a second lease system for replays. Three quarters of the process starts went to further cases of known groups,
18 of 21 campaigns ran into the drain limit, and during one drain 400 workers were 96% idle.

## The design

- **The log holds decisions**: `GrantLease`, `RevokeLease`, `ExpireWorker`, `ChangePhase`. `ArchitectureTest` forbids the
  classes that apply them to call a policy.
- **No queue is stored.** A stored queue would put "is a duplicate" and "is attempted again" back into the meaning of the
  log. `Backlog` derives the jobs and each finding's state from facts, and is cached until one changes.
- **Replay jobs have logged leases, but their content stays in the leader's memory.** They get heartbeats, backup leases
  and `max_instances` from the one mechanism, for two small entries each.
- **Heartbeats are long polls**, so a preemption takes one iteration of the leader's loop, 20 ms.
- **Lost sightings are derived**: the count of each fingerprint key without a stored finding. A count reported by workers
  would miss a worker that dies, and could not be corrected by a late upload.
- **Cluster time is the sum of steps on the leaders' monotonic clocks.** A deadline uses the median wall-clock offset of
  30 s. Making only the phase reversible was not enough, because a client that sees `finished` exits.

A result is now committed before the next grant is decided, which is two commits instead of one. At 1,000 workers, in
three alternating runs, that moved the median of result and next lease from 6, 7, 6 ms to 7, 8, 7 ms. The leader used
1.39, 1.29, 1.45 cores, against 1.53, 1.50, 1.49 before.

## Budgets: what was wrong

The first budgets passed the simulation, in which all reductions cost the same. Real campaigns (8 cores, 2 minutes of
fuzzing) showed that costs differ by a factor of 1,000, and that a started job can overrun any budget.

| First guess | What happened | Now |
|---|---|---|
| First cases may take 75% of the core time, since groups are few | On JE a case costs 55 core-seconds, and fuzzing got 48 of 960 | 15%, twice that until the first case, and at most a quarter of the slots own a publication. Fuzzing got 583, and the drain took 116 s |
| All reductions share one budget | Seven reductions of one crash took 113 of 158 core-seconds, since each hit needs a new process. Sampling stopped for 35 s | One fingerprint key may use half of it. Offered crashes steer the search without a reduction |
| The drain waits for one retry of every reduction that missed | Retries took 20 to 60 s each, and used up the budget for samples | It waits for three, and one for each key without a cause, in a class of their own |
| Replays may revoke optional jobs in a drain | Label jobs were started and revoked dozens of times | Replays revoke nothing, and optional jobs get a quarter of a drain's slots |
| Every budget starts with 20 s of credit | Retests took all of a 5 s night, which then issued no seed | Budgets are bounded by the duration, and retests leave slots to seeds |
| The drain waits for every first reduction | On a locking engine one sample ran for 243 s, and another past the drain limit | It stopped waiting for a further sample after 50 times the mean, and at least 60 s. That [broke P5, and was removed](bug-drain-leaves-straggler.md) |
| Admission ranks by novelty above a pressure of 0.25 | A flood of one bug stored 99 findings in 30 s, and 12 in the next 90 s | 0.5 |

The first five changes were measured together, once, and other modules changed between the runs, so no gain can be given
for each. With 7 bugs on the sharded engine, fuzzing went from 3.19 to 7.46 million statements (9.18 million without
bugs), the first case from 6.6 to 5.2 s, the last group from 62 to 44 s, and the drain from 6 to 2 s.

The last two changes cut the locking engine's drain from the limit of 180 s to 36 s. They raised the stored findings from
105 to 135 on the stand-in, and from 137 to 138 on the sharded engine, where long histories fill the storage budget.
Each figure is one run.

## Not done

- A reduction does not prefer a slot that has a warm instance.
- The time reserved before a deadline used to grow with the backlog. Back-pressure bounds the reductions, but not the
  publications, so many late groups on a slow target stay pending.
- A slow reduction still uses up its class's budget. Three of them cut a locking campaign's sample from 146 findings to 66.

## Fuzzing's share, and the tail of the drain

One run each, on 8 cores for 2 minutes; the changes of a row were measured together.

| problem | change | before | after |
|---|---|---|---|
| Started jobs overran their budgets, and each first case restarted all eight runs | A job on fresh instances starts only if its class has saved the mean cost of a case. Later first cases use half of the slots | fuzzing had 531 (H2) and 454 (JE) of 960 core-seconds | 692 and 680 |
| A bug that releases locks early looked like a slow statement, and kept the timeout for lock waits high | A late reply raises the timeout only if no open transaction conflicts with it | 10,500 statements a second on the locking engine | 21,700; the clean build had 38,300 |
| In a drain, optional retries found new causes, whose publications left time for more retries | They do not start in a drain | H2 hit the limit of 180 s | 93 s |
| Required retries of dense findings took 30 to 200 s each | With a case published, the drain waits 25 s for them, or half the cost of a case. They stay pending, and are not counted as unfinished | PostgreSQL still drained after 180 s | see [campaigns](measurements/campaigns.md) |

The first change moves publications into the drain: JE's grew from about 60 s to 161 s while it still had 10 groups. Applying it to a lone first case
too failed the simulation with two workers, so that one needs no reserve. The last change can leave a bug that needs a timer or
thousands of commits pending in a short campaign that also has a common bug.

## Races of ordinary bugs

Once a tenth of the runs raced by default, 13 of 36 campaigns with several bugs reached the drain limit. An ordinary bug shows in
races too. Those findings have their own keys and features, so they ranked as the most novel. Each took 20 to 200 s, and some gave
false groups that need a race. Now, once another finding has a cause, races get one finding for each key, at the priority of a retry.

| build | drain before, three runs | after, one run | groups before | after |
|---|---|---|---|---|
| `lsm-development-5` | 180, 180, 180 s | 25 s | 7, 7, 5 | 5 |
| `locking-development-7` | 180, 180, 180 s | 13 s | 3, 3, 3 | 3 |
| `h2-reserved-4` | 180, 180, 119 s | 25 s | 8, 8, 7 | 8 |

That deferral violated P5: a race's finding stayed unreduced, and a bug that only races show got no case. It is removed. Of eight
race findings on two builds without an intended race, five needed a flush that a timer had supplied, and one a chance abort. The
24 serial controls of a race run seldom meet either. A reduction now first tries each serial order on a reused process: plain, with
explicit aborts, and with each task at each context switch.

| finding | before | now |
|---|---|---|
| write skew by a flush | 16 s, 21 starts, a false group that needs a race | 1.5 s with the first start |
| lost update by a flush | 5.7 s, 8 starts | 0.3 s |
| read skew by a flush | unfinished after 35 s | 0.2 s |
| a crash from earlier history | not measured | given up after 3.4 s: a first attempt ends after 1,200 repetitions without a hit |

The eighth remained a race, after 18 s. The cost: a real race slips into a bug that needs a task, if that bug gives the same
signature on the same steps.

The drain's wait for retries is now a quarter of a case's core time. With half, JE on 3 cores drained for 47 s.

One preempted run used to keep a build that crashes in every run from stopping early. Nine of ten runs now suffice.

## Second cases

On JE a case costs about 35 core-seconds. One drain ran six publications for three causes, ahead of 27 unfinished jobs, because each anomaly without
a cycle had the priority of a first reduction. A group now gets one required case with a cycle and one without, after the reductions. The other
budgets fell from 21% to 16%. In one run of each of two JE builds, fuzzing rose from 33,000 and 35,000 statements a second to 48,000 and 50,000, and the drains fell
from 82 and 58 s to 55 and 44 s. Other modules changed too, so no gain can be given for this alone.

Lowering the budget of first cases from 15% to 12% or 10% left a bug to the drain in the simulation, and was reverted.

In builds with several bugs, up to four of five publications of a cause moved to another cause, mostly by anomaly name. The next attempt now takes another name; its gain was not measured.

## Four classes

Ten priorities had mixed two questions: which budget pays for a job, and who waits for it. They are now a class and an urgency. The saved reserve, the
decay of optional budgets and the sixfold budgets for faults are gone. One rule replaces them: the jobs of a class hold at most its share of the slots,
and their replays as many again.

| class | share | derivation |
|---|---|---|
| first case | 25% | Four cases of 55 core-seconds, as on JE, fit into 2 minutes on 8 cores. |
| reduction | 15% | The smallest round share that gives 8 slots two reductions, so that a slow one does not block the rest. |
| background | 5% | About the sum of the five budgets that it replaces. |

No other shares were measured. Campaigns with faults now leave more work to the drain, which was not measured either.

**Attempts.** On 1,000 workers, 2 of 592 findings ended as `not-reproduced`, because a drain waited for three retries in all. It now waits for four attempts
at each. Drains in seconds after 20 s of fuzzing on 8 cores, in three alternating runs; the workers' triage changed between the two commits too:

| build | before | after | findings left `not-reproduced`, before and after |
|---|---|---|---|
| four bugs of `snapshot`, with drift | 8, 7, 12 | 1, 2, 5 | 0, 0 |
| two bugs of `locking` | 25, 25, 9 | 7, 22, 11 | 2, 0 |
| H2 | 15, 6, 2 | 16, 17, 17 | 0, 0 |
| one bug and random crashes | 17, 22, 23 | 100 (the limit), 27, 13 | 9, 10 |

The new rule at first gave campaigns that an earlier release had finished required work again, which would have reopened them. The released fixtures showed
it. Only a late finding, or a case that lacks its replay on an earlier build, reopens a campaign now.

**Small farms.** With MongoDB on 4 slots, further samples of one bug held three slots for minutes, and the first case ran its 50 replays of 10 s alone.
Replays may again revoke such jobs. That once made jobs start and stop dozens of times; now a revoked job cannot restart while the first case runs.
The gain was not measured.
