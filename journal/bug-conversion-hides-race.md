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

## What remains

If native runs of both builds show the failure, and its history hardly ever fails again, no rate is compared. An added race can then still pass as the waived one.

A muted race that the muted campaign's native runs missed by chance gives exit code 3 on the first build whose native runs show it.

A converted finding counts only against its own build, so a rebuild that keeps the added race passes if it does not sight it. That is the open bug rebuild-hides-converted-race.
Its case shows the waived race, and fails whether or not the added one was fixed. Counting it against later builds would give both exit code 3 until the next muting, so that was not built.

## Tests

`ConvertedFindingTest`, `BackgroundConversionTest.intermittentNativeHistoryGetsAWaivedRaceOnlyIfItFailsThereToo` and `BackgroundConversionTest.nativeHistoryThatKeepsFailingGetsAWaivedRaceOnlyIfItFailsThereToo`.

## Cost

Up to 8 native replays on the tested build and 16 on the waived one for such a finding. A night with only a muted race can exit with 3 until that race is muted again.
