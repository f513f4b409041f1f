# Triage and comparisons with several waived builds

## The problem

Triage knew one baseline, the previous night's build. The gate has several waived builds: the accepted one, and one for each muting and
report. A sighting that a later waived build has, but the muted one lacks, must be stored even if a muted bug floods its fingerprint and cause.

## Triage

A slice is replayed on the waived builds, oldest first, until one fails too. The result is a `BuildMatch`: the builds that it passed, and the
first that failed. Each match has its own known causes and sample keys, and a reduction must keep passing on the passed builds.

- Comparing only with the oldest build would mark every accepted bug as a regression, and those would take all the priority.
- Comparing only with the newest would let a bug that came after the muting slip to the muted one in its reduction.
- An index into the list is not enough, because a build that lacks a feature neither passes nor fails.

Only a sighting that recurs on no build gets the priority of an unmatched one. A reduction costs one further replay for each passed build
and accepted candidate. A slot no longer closes a build during a task, which two earlier bugs had to work around.

A run whose worker could not start a waived build is not compared. I first wanted to fail its seed, which is what "not complete" suggests.
But a reported build that no longer starts would then give exit code 3 under `--fail-on any`, for which it does not count. The result names the
missing builds instead. Above a fifth of the runs with sightings, only the waivers of that build stop covering.

## One comparison

`BuildComparator` replaces `BuildComparison`'s rounds, `RateComparison` and the loop of `BackdateTask`. It doubles the replays of two
`ReplaySeries` and reports both counts; the gate alone judges rates. The coordinator now asks for one build at a time, so an interrupted
search for the first bad build loses one comparison and not sixteen.

Another failure on the older build used to decide nothing. Now it refutes a waiver, so it needs 20 hits on the tested build like an
absence; otherwise a rare old bug beside a common one would give a false alarm.

Every pending finding is compared, not only cases. On a night with one muted bug, 11 pending findings took 88 starts of the waived build, and
most of a drain of 66 s on a loaded machine. A pending finding is therefore reproduced after 3 hits in 3 replays, and a case after 8 in 8.

`BaselineCheck` remains as a second loop. It runs on reused instances inside triage's budget, only steers the search, and stores no evidence.
