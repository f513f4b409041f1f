# Steering later seeds

The first two sections describe weight steering, which fingerprints and novelty replaced.

## Coverage

Levels that yield rare patterns get up to 1.6 times their weight in half of the runs. To make it act early, the
mutants ran in runs of 1,000 operations. In the 1,078 pairs of campaigns that outlasted their first run, steering
needed 1.03 times the statements to a first proof, with a standard error of 0.02. It finds bugs no sooner. That agrees
with the [profile](search-yardstick.md): the common levels differ too little for reweighting to matter.

It does widen coverage: 1,007 patterns against 954 after 200,000 statements, and more on each of 10 correct engines.
It stays for that small gain, since it costs nothing measurable.

## Known bugs

Every sighting after the first costs triage time, so levels that yield more sightings than average lose weight.
Statements per sighting over 300,000 statements, 2 seeds; more is better:

| known bug | no steering | weight / lift | no steering | weight / lift², kept |
| --- | ---: | ---: | ---: | ---: |
| `phantom` | 772 | 1,037 | 847 | 1,354 |
| `locking-read-latest` | 1,734 | 1,994 | 1,687 | 2,181 |
| `gc-ignores-readers` | 3,090 | 2,735 | 2,798 | 3,482 |
| `delete-erases-stamp` | 1,152 | 1,319 | 1,076 | 1,301 |
| `lost-update` | 194 | 198 | 230 | 248 |
| geometric mean | 985 | 1,081 | 998 | 1,271 |

Whether this publishes a second bug sooner was not measured.

The effect is bounded on purpose. Half of the runs keep the default weights, because a second bug may need the same
feature as the first. A bug that needs no particular level, such as `lost-update`, cannot be avoided this way at all.

A sighting used to be credited to the round in which its last transaction began. That is often a final read during a
later round, so it now goes to the one before the last.

## Fingerprints, novelty and avoidance: what each gains

A flood gives 20,000 to 140,000 sightings in two minutes, and 100 to 350 are reduced. Four mechanisms chose them:

- **Keys.** The first three sightings of each anomaly name are always reduced.
- **Features.** A sighting that lacks a feature common to a known group ranks high.
- **Size.** The score is divided by the steps of the proof and of the transactions on its keys. Features alone had favored the
  largest sightings, which have the rarest features. On H2 and JE those combine several bugs, cost 1 to 80 s instead of 0.2 s,
  and often do not reproduce. In 20 s of reductions from one JE sample, size raised the causes found from 3 to 6. On the
  locking engine it lowered them from 3 to 2, and on the sharded one from 6 to 5, because a crash counted as small. It no longer does.
- **Avoidance.** 80% of the runs omitted a setting that a known group needed.

Each was switched off by an uncommitted patch. The figures are bugs with a reduced finding at the end of fuzzing, summed over
three runs of each build, and told apart by their cause keys.

| variant | 6 builds, 3 cores, 45 s: of 96 | 4 builds, 8 cores, 50 s: of 66 |
| --- | ---: | ---: |
| everything | 84 | 58 |
| without avoidance | 84 | 62 |
| without size | 87 | 60 |
| without features | 86 | 60 |
| random order within each key | 76 | |
| random order, and one key for all anomalies | 64 | |

- Keys gain 12. Features or size gain about 10 more, but together no more than either. Both stay, for effects that this count
  does not show. Without features, the stand-in's commonest bug was reduced 69 to 94 times instead of 27 to 31. Size, together
  with a new cut and stricter budgets, ended H2's drain timeout and raised the locking engine's reductions from 172 to 291.
- Avoidance gains nothing, and did not lower the sightings per statement. The rarest bug, `pair-rare`, was reached in 0 of 3 runs with
  everything on, and in 3 of 3 without avoidance. It is removed for anomalies. It stays for crashes and hangs, which end runs: the two builds with
  a crash ran 5% and 10% more statements, which is within the noise.
- The runs on 3 cores were a poor design. There one slot alternates between publishing and reducing, so some runs reduced only 2 findings.
  No campaign longer than a minute was compared.

## Crashes in background tasks

On `lsm-development-5` a crash in a flush ended 125 of 154 runs, at a median of 1.3 s. Its trigger often lies in an earlier round, which may be why avoidance does not act.
Accepting settings with a much lower share of the samples left 142 of 177, and was reverted. Not tried: omitting the verbs that the reduced crash needs.

## Lock waits without a probe

With bugs on, the locking engine's cores were 40% idle, and most slots slept in the timeout. A wrong guess of the `PING` barrier also raised the timeout's floor, and the reverse.
Now only the mechanism in use becomes more cautious. One run each, with other changes: `locking-reserved-3` went from 5,400 to 25,800 statements a second,
`locking-development-7` from 39,800 to 52,000, and the clean build from 55,900 to 70,700.
