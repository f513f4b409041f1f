# The rules of the nightly gate

## The problem

The verdict rules had grown from 2,150 to 3,758 lines, and each review found a new hole. `--fail-on introduced` passed a rejected
build on a retry, and never failed for a bug that its first night had missed. Three causes explained the holes: the baseline advanced by itself,
mutings were attached to groups that change, and the identity of a build was guessed.

## The design

The module `verdict` is a pure function of four lists: campaigns, findings, replays and waivers. It has no state of its own, so it needs
no migration and cannot diverge between replicas. An incremental version was not needed: a year of nights with 3,650 findings and 25,430 replays
takes 35 to 45 ms on a busy machine.

The design began as a Python model of 12-night sequences without rates, lapses or cost. `NightOracleTest` ports it and adds those, with
intermittent bugs, several bugs under one key, and replays that decide nothing or are wrong. `NightOracle` knows each build's defects and reads only
exit codes. The 13 weakened rule sets falsify the gate's input instead of switching its code, and the oracle rejects each.

10,000 sequences give 340,062 exit codes: 182,389 times 0, 138,022 times 1 and 19,651 times 3. None is wrong outside these limits. The simulation is
built to meet them: half of its sequences give three bugs one key, and 2% of its replays of intermittent bugs are wrongly absent.

| limit | sequences |
|---|---:|
| the schedule fails alike on the waived build | 538 |
| a waived bug returns after a partial fix, and its own schedule is intermittent or was not replayed | 401 |
| it never replays, and has a waived fingerprint | 373 |
| a wrong absence | 257 |
| a fixed bug returns, and its case is outside that night's sample | 84 |
| it never replays, and has lapsed | 45 |

## What the oracle and the scenarios changed

- **Fisher's exact test replaced the z-score.** A retest stops at its first hit. 1 of 1 against 1 of 53 has a z-score of 5.2 and an exact probability
  of 0.04, so a muted rare bug failed a night as "more frequent" (sequence 130).
- **A lucky retest is no rate.** With 1 of 1 on the waived build, a bug that went from 3% to 100% was covered. Fewer than 8 runs now ask for a comparison.
- **A lapse ends a muting only on strong evidence.** A bug that one run showed lapses after three nights, which happens in a quarter of such
  streaks while it is present: the rule of three treats a count of 1 as a known rate. Its next sighting then failed the night. For a muted or accepted bug, the
  predictive probability `(1 + t)^-k` must be below 1e-4. For the exit code 3 and for `regressed`, the rule of three stays, or correct builds would wait for years.
- **A muted failure is not reported.** I first listed it, so that its status would stop being `new`. That waiver then covered another bug with the same key
  on that build, for which no night had failed.
- **Reliability is measured on the waived build.** Pooled over all builds, a bug that returned at a lower rate looked intermittent, and its absence no longer counted.
- **The tested build never ends a waiver.** A lapse on a build that later showed the bug did.
- **A failed start of a reported build counts for one campaign.** No user renews that waiver, so it must give way, but the next campaign tries again.
- **The last good build comes from the present failures.** A partial fix that had passed only an older case was named as good.
- **`regressed` needs a pass since the key was last reported.** Otherwise every later bug with the key of a bug that was once fixed escaped `--fail-on new`.
- **An unfinished retest is made up for.** The oracle counted a fix only if a replay had shown it, so a script on the real programs found this one: the night of
  the fix timed out before the retest of a muted case, and the bug returned as muted. That case is now replayed on the skipped build, unless that build showed its key.
- **Repetitions of passed unreduced findings are optional.** With five retests a night, four went to them, and a flood of 30 findings never cleared.
- **A muting of unreduced findings lists the causes of their successors, and no other waiver does.** I first let every waiver do so. The oracle then found a muted
  group whose long history also failed through an unmuted bug of that build.
- **A retry on the same build retests unreduced findings.** They are known to fail, so nothing asked for a replay, and exit code 3 stayed for that build.

## Other departures from the first design

- **Only the first campaign can be accepted automatically.** "The first campaign without a failure" accepts a second build that fixes one bug and adds
  another that its night misses. That acceptance is derived and not stored, so a late upload withdraws it.
- **Retests are sampled.** Replaying every stored finding makes night 365 cost 365 times night 1. Findings with one key, variant and coverage form a class, of which
  four are replayed, in rotation. All open ones are replayed if those pass. The price is the fifth limit above; before, one case per variant was replayed.
- **One absence of an intermittent schedule ends no waiver.** All schedules with its key must pass.
- **An unreduced finding that fails on the muted build gives 3, not 1,** if its fingerprint is unlisted, because its cause may be listed.
- **A reliable bug does not explain a failure that never replays,** although it has the fingerprint. An added intermittent crash would hide behind an old one.
- **Rates must differ by a factor too:** 1.5, or 10 with a race, fault or sleep. The table pools series from machines of different speed.
  At first every finding of a campaign with `faults` got the factor 10, so a muted bug that needs no fault could go from 16 to 128 hits in 128 runs and pass.
  The key of a confirmed anomaly names its faults, and now decides. Storing a flag with each schedule would also cover crashes, but old data lacks it.

## Real nights

One replica and one worker with two slots tested the stand-in on a busy machine. Each night had a changed build, and fuzzed for 8 s. With `lost-update` and `read-skew`
muted after the first night, and a bundle, 18 of 18 nights exited with 0. With `gc-ignores-readers` and the intermittent `coin-toss`, and an implicit bundle, 5 of 5 did.
Both series were stopped before 20 nights to free the machine. The second one took 87 to 138 s a night, against about 40 s for the first.

On one core, with an implicit bundle and 5 s of fuzzing, a correct build passed 21 of 21 nights, and the first pair of muted bugs 14 of 14.

## Leads from reading the code

| Lead | Result |
|---|---|
| A fixed case whose schedule now meets a muted bug holds exit code 3 for ever | True: the outcome "other failure" could never lapse, and only a muting of the case itself covered it. It is now treated as undecidable. The other failure is stored as a finding and judged by itself. |
| Crashes and hangs get the factor 10 in every campaign with `faults` | True. A schedule is now stored with a flag for a fault or a sandbox seed. Data of format 4 keeps the guess. |
| The conversion accepts a rejected build if the baseline has expired | True: it took the last stored build. It now skips those with a failure that their baseline did not reproduce. |
| A recovered Go panic titles a later exit | True. A stack that a deferred function has printed counts only if no other output follows it. |
| `replay` printed "reproduced: crash in 0 of 20" | The exit code was right. The serial or batched form of the schedule had failed, and the text now says so. |
| PostgreSQL that is upgraded in place gives exit code 3 with a muted bug | Two causes. `rolpassword = text` in `postgres.bki` was taken for a secret, which pinned the catalog of every installation; that is fixed. And conda-forge's build reads `share` and `lib` by compiled absolute paths, so its copy would run the new files. Exit code 3 is right then. |

For that last case I considered overwriting the prefix in the copies with a path of equal length, as conda does, and bind mounts. The former needs a short path outside the
sandbox's private `/tmp`, and changes the program under test. The latter needs namespaces, which the default profile of Docker refuses. An installation in a new directory needs neither.

## An independent test on real nights

A model that had not written the gate found two wrong exit codes, both about a replay that gives another failure.

- **On the waived build.** A build had a lost update and a crash on `DELETE`, both muted. After the crash was fixed, a case of the lost update with an incidental `DELETE` failed the night,
  because the muted build crashed in it. That shows nothing about the lost update. Such a case is now covered if another finding of its cause fails on the waived build.
- **On the tested build.** The masked case of a fixed bug gives the masking bug by definition. It waited for a lapse, which the old bug's sightings of the same fingerprint restarted every night.
  A schedule that was reliable, or absent since, now needs no lapse. The other failure is stored, and decides.
  The first version also lapsed an unfixed bug on a build that crashed in every replay, which `NightlyIT` caught. A night with a crash, hang or error reply now supersedes nothing.

It also found two false passes in the gate alone:

- A case that went from 50% to 100% passed half the time, because the estimate of that ratio is below 2 as often as above. The factor is now 1.5, so that the documented factor of two holds.
- A finding without counted replays counted as intermittent, so an added bug that never replays could hide behind the duplicate of a reliable one. The oracle had excused every shared
  fingerprint. Such a finding now takes the counts of its successor or of its cause, and the oracle excuses only intermittent bugs. On real nights, a flood also leaves findings that
  were never replayed. They explain a reduced failure only if the waived build has no reduced finding with that fingerprint.

### What further nights showed

| Sequence | Wrong result | Fix |
|---|---|---|
| A reliable lost update is accepted, and a second one is added in 1% of the conflicts. | Exit code 0 in both of two attempts, the second after the fix above. A duplicate counted as intermittent if any finding of its cause did, and so did each finding of a race run. | The best case of a cause decides, unless the finding's own replays were intermittent. The third attempt gave exit code 1. |
| That second bug is then fixed. | Exit code 3 on every night, because the first bug's sightings restarted the lapse. | Where a reliable cause has the fingerprint, a second count restarts only at stored findings without such a cause. It assumes one run with a sighting, since the counted runs are mostly the other bug's. |
| A bug of recovery is muted. | Exit code 1 in one of two nights: the loss showed through an `APPEND` after the restart, which became a condition and so a second cause. | The search for the first incorrect read skipped schedules with faults. It now tries a `GET` in place of each such `APPEND`. Observing every prefix would take a restart each. |
| A plain lost update of a single-threaded store is muted or accepted, after stress runs were added. | A second group, "needs a race of begin and commit", in three of six nights. A `BEGIN` that raced a `COMMIT` counted as earlier, so a correct read seemed to follow its snapshot. | Such a commit follows the snapshot only if a read has missed it. |
| A worker's directory lies below the campaign file. | The build could not be stored if a file named `pid` vanished during the recording. | A deleted file that the target did not open is left out. |

One race can still have two causes, a suspended thread in the sandbox and a race of two statements in a native run. Muting one does not cover the other.
The gate cannot know that they are one bug, and a rule that covers whatever the muted build also fails would hide that build's other bugs.

These sequences gave the right exit codes: splits, deletions of all findings of a muted or accepted build, a cancelled night and its retry, a drain timeout, a data directory
of format 4, and a muted kill bug and a muted race on two workers of which one could not use the sandbox.
