# One classifier of cause

## The problem

The [symptom keys](shrinker-grouping.md) gave 1.1 groups per bug on the stand-in's development bugs, but 2.7 to 5.3 on other engines.
Groups split on scan or get, append or put, the anomaly's name, the spelling of keys, and timer or `MAINTAIN`.

## Methods that had failed

On the stand-in's snapshot, serializable and locking engines:

| method | groups per bug | pairwise precision | note |
| --- | --- | --- | --- |
| symptom and features, tuned on these bugs | 1.2 / 1.0 / 1.3 | .87 / 1.0 / .80 | 3.3 to 5.3 on other engines |
| most suspicious branch, from code coverage | 2.0 / 2.0 / 4.3 | .97 / .32 / .92 | located 0 of 31 cases of an omitted check or a wrong value |
| rewriting to a normal form, accepting any anomaly | 1.5 / 1.0 / 2.8 | .26 / .22 / .72 | changed the bug in 39 of 102 cases |
| patterns learned by mutation | 3.5 / 2.0 / 1.8 | .34 / .71 / .32 | |
| the same, anchored at the first wrong reply | 1.5 / 1.0 / 2.5 | .91 / .22 / .50 | |

Attributing sightings to known bugs took 20-86% of an unknown bug's sightings with precedents, 60-100% by coverage and 7-80% by
patterns. Up to 248 of 1,266 sightings shrank to another bug's case.

## The choice

A bug is a conjunction of conditions, and most steps of a case are witnesses. So the oracle must need no witness, and which
witness-free events are wrong depends on the engine. The build's own behavior on plain schedules serves as its specification.

Not built:

- **A ladder of plain cycles.** A graft onto it succeeds whenever any bug has the same needs, so it merges exactly what a key of
  needs alone merges, and costs replays. What remains of it are single grafts from one phenomenon to a more basic one.
- **Comparing a case with existing groups.** The result would depend on the order of findings, and differ between workers.

## Steps

`benchmarks/run groups`; the columns are bugs with a case / bugs that are a group's smallest case / groups. Changes in one row were
measured together, for lack of time. The corpus changed with the reducer between rows 2 and 3.

| step | stand-in, alone and combined | 323 in-process mutants | 30 builds of 5 mutants | yardstick, development part |
| --- | --- | --- | --- | --- |
| 1. phenomenon, edits, ranked needs | 58 / 55 / 78 | 482 groups | | 15 / 15 / 24, three engines only |
| 2. a scan becomes several reads; probe of the snapshot time; one state need; first grafts; filler to `MAINTAIN` | 58 / 52 / 52 | 341 | | |
| 3. reads replaced last and never at the cost of a trigger; retry with other keys; phantoms kept; read grafts | 56 / 54 / 56 | | | 89 / 88 / 126 |
| 4. earliest deviation; preloaded probes; append as read and write; crashes by first need | | | 140 / 122 / 137 | 89 / 88 / 118 |
| 5. five kinds of third transaction; many writes; long keys | 56 / 54 / 57 | 344 | 140 / 132 / 144 | |

The builds of 5 mutants used an uncommitted patch of the mutant engine. After step 5, 254 mutants with triggers that had not been
looked at gave 299 groups (1.18). Most of the excess came from an edit that failed to move a transaction to its end; that fix alone
gave 286 for 258.

## Wrong guesses

- Edits would not undo each other. The first run never ended; every adopted edit must now decrease a well-founded order.
- Replacing a scan by `GET` is harmless. With `read-skew` on, all 31 cases of two other bugs moved into its group.
- A probe shows the design. `read-skew` made snapshot reads look unusual, which gave the demonstration 7 groups. JE's gap locks made
  reads of absent keys block. One classifier in about 120 misjudged a probe at 4% drift, hence the stricter test for probes.
- A snapshot starts at the first operation. An engine that takes it at `BEGIN` had 4 groups for one bug.
- An estimated rate can be used as it is. A coin toss then kept a needless scan in one of ten seeded runs.
- One bug has one kind of wait. JE's one bug had 5 groups in a campaign, through deadlock victims and simultaneous wake-ups.

## Trade-offs

- Keeping the scan of a phantom splits 4 of the 323 mutants, whose bug is on absent keys. Without it, a phantom bug and a bug of
  absent keys would share a group.
- Finer context needs gained 10 of 140 bugs for 7 more groups.
- Filler is replaced by `MAINTAIN` only if it may precede the conflict, so that an overflowing conflict window does not join a flush
  bug. A bug that needs many earlier commits can still do so.
- A counter that survives `RESET` makes a late bug look plain on a reused process, where it hides others of its phenomenon.

## Hash collisions

On 80 cores, four stand-in bugs gave 10 groups. Six were `pair-rare`, a collision of checksums over a key and a commit counter.
Whatever step happened to set the counter is necessary by experiment, so each finding had other needs. The commit "Give a bug
that needs rare keys one group" ranked "none of 24 renamings reproduces it" above those needs. It joined two such collisions in a
test, but also moved `last-shard-unchecked` out of its group, depending on the renamings. Any threshold splits the bugs whose
share of keys lies near it, and this one would have been fitted to two stand-in bugs, so the next commit removed it.
