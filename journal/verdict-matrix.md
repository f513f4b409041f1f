# Groups and status from a verdict matrix

## Problem

Outside checks of the first release found that nights forget. Pending findings vanished in the next campaign, which
exited 0 although they reproduced 5 of 5. A group became `fixed` with 4 of its 20 shapes never retested. Without a bundle,
bug, fix, bug gave `still-failing`. All three came from flags (`representative`, `fixed`, `control`) that commands updated
on published cases only.

## Design

The state keeps facts: findings with their causes, and one verdict for each schedule and campaign. `VerdictMatrix`
derives membership, status and the regression range when they are read. The leader derives retests and splits from it
and logs them, so a changed rule cannot alter an old log.

| Question | Options | Choice |
|---|---|---|
| How does a pending finding carry over? | Move its job to the next campaign; or upload the retest's reproduction as a new finding | The upload. Jobs never cross campaigns, and the case names the build that it failed on. The same path serves retained schedules, other failures and cases of format 1. |
| What identifies a build? | The `BUILD` reply; or the bundle with its settings | The bundle. A team that never changes the reply would otherwise have one build, on which nothing is ever fixed. Without a bundle each campaign is a build. |
| Does a regression need a control? | | No. `fixed` claims that the build changed something, and needs one. `regressed` only fails a night. |
| Where does an unreduced finding go? | Always a group of its own; the group with its anomaly type; the failing group with its fingerprint key | The last. The first gives a `new` group for every noisy duplicate. The second lets a muted bug cover every other of its type. A wrong choice lasts until the finding is reduced, usually on the next night. |

## Simulation

`NightSimulationTest` runs 10 random builds with 3 bugs, whose sightings are missed, left unreduced, reduced or published.
In a third of the seeds all bugs share one type, fingerprint and cause. Its first run failed in 10 of 600 seeds:

- **4 passed a broken build.** Once unreduced findings had been absent, one stood for all with its fingerprint key, so
  another bug with that key could return unseen. Now only findings that no reduction reproduced share a retest; there are
  too many of those on a racy target to retest each for ever.
- **6 raised `new` a second time** for a known bug: fuzzing classified it while the reproduction of yesterday's finding
  was still unreduced. Suppressing that needs a guess that two findings are equal, so it stays, and the test permits it.

3,000 seeds then passed.

## Cost

With 220 findings and 20 retests a night, one report took 13 ms after 30 nights and 25 ms after 365, or 141 ms with the
caches invalidated (single measurements on a loaded machine).

## Limits

Bugs of one anomaly type that are never reduced share one provisional group, so only the first is `new`. Replays on
earlier builds were added later; see [introduced-groups.md](introduced-groups.md). A campaign that ends before it reduces a known
bug's finding with an unseen fingerprint key reports a provisional `new` group.
