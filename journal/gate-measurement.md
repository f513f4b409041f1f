# The gate on forty unseen builds

**Question.** Does an added bug fail the gate in 38 of 40 builds, and do 19 of 20 unchanged waived builds pass?

**Method.** Commit 9b318ea1 ran `yardstick draw nights --first-seed 71001 --seeds 5` on `lsm`, `sharded`, `locking`, `h2`, `je`, `standin.locking`, `native` and `standin.durable`. After the first night, jobs alternated between
`accept` and muting every group. Half of them then ran the same build again, and all ran the build with one more bug. Each night had 4 cores, 2 minutes and a drain of at most 3.
The machine's load was 100 to 250 on 32 cores, so a night completed only a few dozen seeds. Later fixes were not measured this way.

**Both goals are missed:** 37 of 40 added bugs gave exit code 1, and 13 of 20 unchanged builds gave 0. The causes below come from reading the reports, and no replay with a single bug confirmed them.
An exit code of 1 was not checked to come from the added bug.

| waiver | build | exit code | what the report shows |
| --- | --- | --- | --- |
| accepted | `standin.locking` adds `upgrade-on-any-release` | 0 | A new group, which the accepted build fails too. One of its bugs releases locks early. |
| muted | `native` adds `background-4` | 0 | No new group in 57 seeds. |
| muted | `standin.durable` adds `torn-tail-kept` | 0 | No new group in 14 seeds, and 9 of 20 sightings were never replayed. |
| muted | unchanged `standin.locking`, `locking`, `je`, `sharded`, `lsm` | 1 | One new group each. Most titles look like a second cause of a muted bug, such as a crash that needs "elapsed time" instead of "the task flush". |
| one of each | two unchanged builds of `h2` | 3 | The waived bug keeps `SCAN` or `GETFORUPDATE` below its floor of 2%. |

**Second causes** (`muted-bug-has-second-cause`). The muted build fails the new case too, so `accept` would cover it. A muting cannot, because a second bug of that build gives the same evidence. The experiment that links two causes exists only for races and faults.
No attempt was made to extend it, and no test shows this limit. A longer first night finds more of the causes, but the groups of a long night [do not level off](bug-late-groups.md) either.
