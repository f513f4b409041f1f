# conversion-hides-race: An added race passed as a muted one with the same reads

- **Found by** the author of the [conversion](background-conversion.md), who listed it among the misses of the gate.
- **Symptom.** A build has a muted race, and adds one that only native runs show. The native finding is converted into a case of the muted race, which fails on the muted build too, so the exit code is 0.
- **Cause.** The gate took the replay of the case for one of the finding. Both conversions accept any suspension that gives the same reads, and nothing compared the native failure itself.
- **Fix.** There are two checks, because a finding that never fails again permits no comparison.

  | check | decides | result |
  | --- | --- | --- |
  | `ConversionControl` replays the native schedule on both builds before it accepts a hit that a waived build has. | an added race whose schedule fails often | After four hits without one on the waived build, nothing is converted, and the gate compares the native finding. |
  | The gate covers a converted finding only if the waived build has a converted finding with a waived cause. | an added race that is rare | Exit code 3 on that build. A new muting has such a finding, so it serves later builds too. |

## Options

| option | why not |
| --- | --- |
| Never use a hit that a waived build has. | Every native finding of a muted race would stay pending, and no muting could end that. |
| Require that the native history fails on the waived build. | On 400 cores, 14 bugs gave 13 such findings in 13 core-hours. No drain can repeat that. The waived campaign has done that work, so its findings are the evidence. |
| Compare the numbers of sightings. | A fingerprint is little more than an anomaly's name, and does not say whether its runs were native. Stored findings are only a sample. |
| Let a hit of the native schedule on the waived build satisfy the gate too. | Not built. Triage converts before the finding is stored, so this fact needs a field in every result. |

## On the real programs

The yardstick's C++ engine got added bugs that only native runs have. Each campaign fuzzed for 20 or 30 s on two busy cores.

| muted | added | result |
| --- | --- | --- |
| `race-1` and `race-4`, or `race-8` | nothing | Exit code 0 on 8 of 8 changed builds. No published case came from a native run, so this does not measure the new exit code 3. |
| `background-7` | a read that misses at random, or once | Exit code 3 in the three campaigns that published a converted case. In one, the new rule was the only reason. |
| `race-4` | a wide `race-8` | Exit code 3 in the one campaign that published a converted case. |

Three earlier campaigns with an added bug exited with 0. One had no sighting, one never triggered the bug, and the single sighting of the third was not examined. The old version was not seen to pass a converted finding:
its one campaign with such findings timed out. No campaign was seen to reject a hit through `ConversionControl`, which only its unit test shows.

## A named baseline

No campaign fuzzes a named baseline, so the second check could never hold. A branch with only the compaction race of its baseline exited with 3, and a job without stored state has no muting.
That check now omits a named baseline. The first one is stricter instead. It gave up after two replays without a hit, and now does after eight, with twice as many on the waived build.
Fuzzing the baseline would give the missing evidence, but it doubles the campaign, and was not built.

| branch, on four busy cores with `race_share: 0` | before | after |
| --- | --- | --- |
| has only the baseline's race | 3, through this rule | 0 once, and 3 twice, because two and four findings were still unreduced at a `drain_timeout` of 150 s. Tests shared the cores |
| adds a write loss of 1 in 3,001 that only native runs have | not run | 3 |
| adds one of 1 in 301 | not run | 3, through the `drain_timeout` |
| adds a widened compaction race to a correct baseline | not run | 1 |

A rare added race with the same reads can thus pass under a named baseline. That is the open bug named-baseline-hides-rare-race.

## A rebuild, and the rate

Two false passes remained, which the author had listed. A converted finding counted only against its own build, so a rebuild that kept the added race passed unless it sighted it again (rebuild-hides-converted-race).
And once both builds had a converted finding, no rate was compared. Both have one cause: the gate had no record of native runs, and the case says nothing about the native failure.

Each campaign now counts its native runs, and those with a sighting by fingerprint. `ConversionRule` uses them.

| rule | result |
| --- | --- |
| An unexplained converted finding since the waiver counts against later builds, like any failure that no replay decides. It lapses by native sightings: at once if three runs showed it, and after three nights if one did. | Exit code 3. A new muting or acceptance ends it. |
| The native runs of the finding's campaign sight its fingerprint over ten times as often as those of the waived build, per run and per commit, and equal rates have a probability below 1e-5. That takes about 22 runs against one. | Exit code 3, since the load of a machine also changes that rate. |
| A named baseline needs a converted finding too, if a campaign of the name still has its native counts. | Exit code 3. |

The rules look at every finding of the cause, because a converted finding is usually a duplicate, which no later campaign retests. That showed a third defect: archiving dropped such a duplicate of an *accepted* campaign whose bugs an earlier verdict had reported,
so that after three nights every converted finding gave exit code 3. The latest one of each waived build now stays.

| option | why not |
| --- | --- |
| Use the existing counts of runs with a sighting. | They include the sandboxed runs, which sight the waived race every night. Nothing would lapse, and they would dilute the rate. |
| Let native sightings of the fingerprint on the waived build replace its converted finding. | That is coverage by a fingerprint. The counts only ever withdraw a coverage. |
| Exit code 3 for every converted finding under a named baseline. | That was the first version, above. |

**On the real programs,** a build that added a native stall to a muted race exited with 3, and so did the next build, which had no stall. That is one sequence, and it was not run on the old version.
Another, with a rarer stall, passed through [a further bug](bug-native-sighting-is-sampled-out.md). With only a muted race of two commits, 10 of 10 rebuilt or stripped builds exited with 0, and 5 of 5 on the old version.
Those campaigns fuzzed for 8 s, and seven of the ten had no sighting, so they say little about the goal of 19 in 20 for a race that native runs show.

The missing comparison of rates was not shown to pass a build. A small C++ server stalled its collector in one of 150 native collections on the muted build, and in one of 6 on the next.
After ten minutes on two busy cores, 93 runs had 45 sightings. Their converted findings were covered, and five others were unreduced, which gives exit code 3 by itself. The new rule had not fired either:
the race has three types of anomaly, and each is compared alone. So that rule catches only large increases in long campaigns, and only its tests show it.

**Cost.** Format 6 gains two fields of a campaign. A muted race that the muted campaign's native runs missed now gives exit code 3 for up to three nights instead of one, unless it is muted again. An evaluation of the gate reads the peers of each cause once for each waiver; I did not measure that.

## What remains

An added race passes if the waived build's native runs show a waived race, and its anomaly becomes less than ten times as frequent. A flood of another old bug with that fingerprint hides any increase.
A named baseline that no campaign has fuzzed gives the same input for its own race as for an added one. Replays cannot replace that fuzzing: a race that one of N runs showed needs about 3N of them.

A muted race that the muted campaign's native runs missed by chance gives exit code 3 on the first build whose native runs show it.

## Tests

`ConvertedFindingTest`, `NativeRaceTest`, `BackgroundConversionTest.intermittentNativeHistoryGetsAWaivedRaceOnlyIfItFailsThereToo` and `BackgroundConversionTest.nativeHistoryThatKeepsFailingGetsAWaivedRaceOnlyIfItFailsThereToo`.

## Cost

Up to 8 native replays on the tested build and 16 on the waived one for such a finding. A night with only a muted race can exit with 3 until that race is muted again.
