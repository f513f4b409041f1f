# A muted race covered the build's other races

**Known** since the rule was added as a stated limit, after 13 of 44 nights failed for a muted race under a new name.

**Symptom.** A build has two races. The first night finds one, and the user mutes it. A later night finds the other, shows it as muted, and exits with 0.

**Cause.** A muted race stood for every race with the same kind of failure and the same faults whose schedule also fails on the muted build.

**Fix.** Such a cause is covered only if the [experiment](group-merging.md) between its case and a muted one, on the muted build, shows one bug. A missing or undecided experiment gives exit code 3, and a
mismatch gives 1. Only the causes that the muting lists are references, so no chain of matches widens it. A campaign that ended before format 6 keeps its verdict.

The experiment also runs between a muted race and a form with other faults, such as a held write in place of the suspension. A model tester then found that the muting of a separated group never covered a new form,
because its keys have a suffix. Those are now compared too.

**Tests.** `GateTest.mutedRaceCoversNoOtherRace`, `MutedRaceTest`, two scenarios in `muting.txt`, and `PreemptionIT.mutedRacePassesOnAStrippedBuildAndKeepsItsGroup`.

## Real nights

Each series muted the groups of its first night, and then ran changed builds with `--fail-on any` and a drain of 90 s. Nights fuzzed for 15 or 20 s on two or four cores, some of them shared with builds. The native
engine rotated between `-O1`, `-O2` and `-Os`, with and without symbols, and Badger between inlined, not inlined and stripped builds. The JVM builds differed only in a file. The code changed between the series.

| race | mutings stored by | nights that passed | the others |
| --- | --- | --- | --- |
| `race-8`, `race-7` | 4024f1f8 | 8 of 8 | |
| `race-4`, muted on a stripped build | this version | 4 of 4 | |
| `race-6`, with four faults | this version | 3 of 4 | exit code 3 at the drain's timeout |
| `background-3`, with two faults, twice | 4024f1f8 | 7 of 8 | the same |
| `background-1`, on two cores | this version | 0 of 2 | the same |
| Badger | 4024f1f8 | 4 of 4 | |
| `threaded-early-timestamp` | 4024f1f8 | 3 of 4 | exit code 3, since the muted build did not start for triage; the machine was overloaded |
| the same, with a jar that the sandbox could not read | 4024f1f8 | 1 of 3 | exit codes 1 and 3 for native findings that never replay |

That is 30 of 37, so the goal of 19 in 20 is missed. None of the seven failures came from a result of the experiment. Short nights sight few forms, however, and on 400 cores the experiment left true pairs
apart, each of which would fail a night.

In three series with several races, the first night had no case of some of them. All 7 later nights that had a case of such a race exited with 1 and named only those. The titles identified the races; no replay
with single bugs confirmed them.

## A later false failure

A model tester muted a race of a background thread in `race_server.cc` and stripped the binary, and the next night exited with 1 in 3 of 3 runs. The two cases differ in their sleeps, of 399 and 799 ms, and suspend
the first and the second pass of the thread. [stripped-background-race](bug-stripped-background-race.md) has the cause and the fix.

## Cost

One experiment for each new form of a race and each muted one. A form that it cannot link fails the gate until it is muted too.
