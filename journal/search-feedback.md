# Steering later seeds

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
