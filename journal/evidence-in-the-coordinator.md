# The coordinator's side of the gate

## The problem
The rules of the gate are a pure function ([gate-rules.md](gate-rules.md)). The coordinator must store their input, run the replays that
they ask for, present the result as groups, and forget enough to run for years. Before, 11 classes derived the exit code from groups
and campaigns, and each of them guessed which build had failed which schedule.

## Decisions

**Rows are stored with the campaign that ran them.** One table per name was the alternative. A campaign's archive and its pruning
already work by campaign, so the table is a view (`EvidenceTable`) over `CampaignRecord.replays`.

**Replays are derived, not planned.** Format 4 logged a plan of retests at the start, and amended it for late findings and for
variants that passed. Now the backlog asks the gate for its missing replays whenever the evidence changes. The gate of a name is cached,
and a seed's result does not invalidate it during fuzzing: seeds are the most frequent command, and only advance lapses.
My first invalidation missed that a *lease* decides which findings are duplicates; the simulation that compares the cached backlog with
a fresh one found it in 1 of 8 seeds.

**A verdict is recorded after the end.** The gate samples retests by class, and a later muting changes the classes. An ended campaign
would then lack retests that nobody had asked for, and go from exit code 0 to 3. `RecordVerdict` fixes its open retests, and writes the
reported waiver. The next campaign of the name starts only after it.

**A schedule's id ignores checkpoints.** It is that of the case, else of the reduced schedule, else of the history. With the best
checkpoint's hash, each step of a shrink would ask for its comparisons again.

**Groups separate by evidence, with one rule.** A finding that is absent on a build which fails its group moves to another group.
I first planned groups as a pure function of the cause. An added bug would then appear under an old title and note, and muting the old
group on the new build would cover it. A separated group therefore also has keys of its own. A group of fixed variants shares its
keys, or the remaining variants could lose their muting.

**Unreduced findings stay in the provisional group.** Filing them by fingerprint put a lost commit under an unrelated old group.
The rule that a cause with further conditions joins an older group is gone too: such a cause is `new` once, and needs its own muting.

**A note is copied, not inherited.** The leader appends a provisional group's note to the group of its findings, once. It can then be
merged and deleted like any other.

**A named `baseline` counts only for its own campaign.** If it replaced the accepted build, one run against a faulty build would
let the next nights pass.

**A build that is not stored.** Its comparisons count as failed attempts only if the tested build is stored, so that a new reported
waiver can replace the old. My first version always did so. A target that can never be stored then had a `new` group every night, and a
waiver for each.

**Not every finding is compared.** The first version compared each reduced finding, and then its case. On one slot of an overloaded
machine, two scenarios with one added bug did not finish in 200 s: an absence takes dozens of starts, and each sample key stores three
findings. Now a finding that its reduction found to be introduced follows its case, and a group that is introduced needs only its cases compared.
Both scenarios then took 82 s, but the machine was also less loaded, so that is no measure of the gain.

## Pruning
An archive keeps, of each variant, the 16 latest open and 4 latest passed findings, whatever a live waiver lists, and the rows at
which a result changes. Four versions leaked, in a simulation of three bugs that come and go: ended reported waivers held their findings; so did ended mutings, which now only archives read;
the check that pruning changes no later report compared the wording of reasons, and so refused most prunings; and each return
of a bug added rows of controls. That check now compares statuses and exit codes. The state holds between 230 and 910 findings and rows in this
simulation, depending on the open bugs. Nothing is pruned while an older campaign of the name is still running and would be affected.

## Changed tests

| Test | Change |
|---|---|
| `DeliveredVerdictTest` | Eleven tests of when a night becomes the baseline became two: the baseline moves only by `accept`, and a first campaign that could not pass is none. |
| `IntroducedGroupTest` | A bug stays introduced until it is accepted. A muted bug that returns keeps its group. Causes with further conditions have their own groups. |
| `NightSimulationTest` | It answers comparisons. Without stored builds, `new` only must not pass a new bug. |
| `NightEventSimulationTest` | Its oracle has acceptances instead of a moving baseline, and all builds are stored. It now also requires exit code 0 for changed builds with only waived bugs. |
| `ArchiveSimulationTest` | A farm that prunes retests another sample, so the two farms are compared by exit codes and statuses. Archiving must still change no byte of the archived report. The growth test compared the peaks of nights 1-40 and 81-120. Peaks now follow the open bugs (511 up to night 60, 814 at 79, 907 at 157, and 272 at the end), so I changed its windows twice after seeing it fail. It compares the peaks of the two halves of 180 nights, and also their troughs; the leak of mutings raised the late trough to 724, from 359. That version was weaker, and is replaced: the same 40 nights now repeat six times, and the last peak may not exceed the one before by a single record. With another seed, the peaks were 302, 430, 457, 466, 466 and 466, so the earlier rise was the filling of bounded samples. |
| `StateSimulationTest` | It compares the incremental jobs with rebuilt ones. One seed failed once a lapse could complete during fuzzing: the cached gate, which by design lacks the latest seeds, kept one needless comparison. Evaluating the gate after every seed is too costly, so the test exempts exactly that job: an extra comparison of a lapsed finding in a fuzzing campaign. |
| `OverlappingRetestTest` | The expected failure passes: a retest waits for the running shrink. |
| `NightlyIT` | The builds of format 1 were not stored, so its group is `new` once, and a fix has ended its muting. |
