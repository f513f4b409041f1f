# Making a retest and a comparison fast

## The problem

On WiredTiger, the retest of a fixed race had not ended after 18 minutes, on one of four slots. The goal was 60 s on 4 cores, without fewer locations or seeds.

The known issue blamed the starts of 0.9 s and the serial search of locations. **That was half wrong.** Retests already used snapshots, and a replay of the case took 15 ms. After I had
spread the 416 locations, the retest still took 77 s. A log line for each replay showed why: four replays of the *original finding*, of 847 steps, took 8 to 11 s each, of which the replay itself was 0.5 s.
Each of its preemptions got a survey of its own, which replays the whole prefix. That is quadratic, and the cache of 16 surveys lost each before its next use. A finding of several thousand steps
probably explains the 18 minutes; I did not have that finding.

## The changes

1. **One list of locations.** A replay returns all locations of the suspended step, and each variant names one. The variants then run on all idle slots, without a survey.
2. **Shared surveys.** One replay observes the steps of all preemptions. Those whose step reached the stored functions then suspend their threads, and up to three more replays observe the rest.
   The last four that are still unmatched get the old, exact survey.
3. **Surveys serve all ranks, and variants use the case's own locations.** Every second seed asks for another rank, which had repeated all surveys. A variant of the case now starts from the
   locations at which the stored schedule suspended this build, and gets a survey only if it misses one.
4. **A comparison omits the locations outside the race's call.** A failure there was already rejected as another race, so those replays could not change the result.
5. **Replays on a stored build spread** like those on the tested one. A helper that cannot start it releases the job, because a failure would count against the tested build.

| option | judgement |
| --- | --- |
| Spread the *ranks* of the locations | Unsound. Each slot surveys under another seed and knows other racing accesses, so rank 90 is not one location, and the union can omit some. `eachLocationIsTriedIfTheSlotsRankThemDifferently` shuffles them. |
| A larger cache of surveys | A factor of four, and still quadratic. |
| Suspend at the first hit with an equal stack, without a survey | A fix shifts the lines, and a stripped build has no names. |
| Remember each foreign location's counterpart for all schedules | A variant that does not reach the true counterpart would teach a wrong one to the stored schedule. |
| Stop a batch at each undecided trial, as `rejectTrials` does | It would cancel up to 127 replays in flight each time. |

## Measurements

All on 4 cores of a busy 32-core machine, where WiredTiger's real start took 0.3 s. Times are those of the retest task. Each build is another binary than the one that found the case.

| WiredTiger | fe4f399a | change 1 | 1 and 2 | all |
| --- | ---: | ---: | ---: | ---: |
| fixed race | 81, 56, 55 s | 77 s | 34 s | 19, 22, 24 s |
| unfixed race, `still-failing` | 2.1 s | | | 2.5, 2.6 s |

The last two runs of the first and the last column alternated. The machine's load was about 95 in the run of change 1 and at most 40 in the later ones, so its own gain is understated: its locations took 13 s.

The bug's script passed once. In two earlier attempts, at loads above 100, its first night did not find the race within its 20 s, so nothing was retested. That is chance: with three fixed seeds,
fe4f399a found the race once and the new code three times.

The second night of the yardstick's C++ engine has 15 stored schedules of 12 groups, with races and faults, and fuzzes for 20 s. Each figure is one run.

| second night, in all | fe4f399a | 1 and 2 | all |
| --- | ---: | ---: | ---: |
| all bugs fixed | 328 s, **exit 3**: three retests did not finish | 190, 205 s | 137 s, exit 0 |
| of that, slot time in surveys and starts | | 258 s | 76 s |
| of that, slot time in replays | | 291 s | 294 s |
| no bug fixed, and a baseline with all | 49 s | | 54 s, exit 0 |
| no bug fixed, and a baseline without any | | | 57 s, 12 groups `introduced` |

With the baseline that has all bugs, all 15 retests reproduce within 2.2 s, and comparisons take under a second. The old run exited with 3 there, because over half of its 11 runs crashed by chance.
I did not measure changes 4 and 5 by themselves.

## What I got wrong

The first form of change 2 also resolved the preemption that asks for the list. A short case with five preemptions would have got an empty list, and could have been `absent` without a search.
I noticed it while rereading; `preemptionAmongManyStillListsItsLocations` covers it.

## What is left

- The fixed night is now bound by its 4,800 replays, which keep all four cores busy.
- `ThresholdSearch` chooses each size by the time of the previous one, so only its seeds spread. For a race case with 4 hits under 12 seeds, replays of 33,000 to 36,000 steps took 12 to 19 s each,
  and the retest 131 s. Fewer sizes would weaken `fixed`.
- Without snapshots, WiredTiger's 900 replays would each need a start, or about 200 s on four cores at 0.9 s.
- In a history with more than four preemptions that no shared survey matches, the earlier ones take the best point of a replay that lacked some suspensions. Cases are not affected.
