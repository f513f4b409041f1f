# An input that the recording misses

An [implicit bundle](implicit-bundle.md) records one start of the target. A change in a data file that is first read later, or in an inherited
environment variable, leaves the build's hash unchanged. If the reply to `BUILD` is also unchanged, the gate takes the new build for the accepted one.

A start script that passed `$SERVER_FLAGS` to its server showed this. The first campaign was correct. The second had a defect in that variable,
reported two new groups, and exited with 0 under `--fail-on introduced`. With any other change of that kind, a fix also keeps the old failures.

These were the first options:

| Option | Gain | Cost |
|---|---|---|
| Hash the whole environment | It covers variables. | A CI system changes some on every run, so a retry would be another build. The stored build would still inherit the new value, unless the values, which may be secrets, were uploaded. |
| Run transactions during the recording | It covers the files that a commit reads. | It misses those of recovery and of rare paths. |
| Store the whole directory | It covers all data files. | It uploads unrelated files, and logs change the hash. |

Variables in `env` and files in `bundle` are part of the build, so a campaign file can avoid the problem.

## What was built

I first wanted to replace "one hash means one behavior" by a better identity. That does not help: the harm comes from the *stored* build, which
runs with today's input and so reproduces today's bug, whatever the hashes say. The only evidence about the old behavior is what its campaign recorded.
So behavior now overrules the hash, in both directions and for every kind of input:

- **An added bug.** An acceptance does not cover a finding whose fingerprint its campaign never sighted, if the finding's own campaign sighted it in
  too many runs (`SightingComparison`). Two tests must both reject equal rates: one per commit, in which ten sightings count as one event, and
  Fisher's test per run, since a bug can depend on the kind of a run. The bound is 5% after a clean campaign, and 1e-4 otherwise. A race or fault may be ten times as frequent.
  Three runs with a flood thus suffice after a clean night of three runs.
  Campaigns with a narrower search, and those of an earlier release, are no evidence. Nor are sightings that a recorded change explains: the oracle found an old bug that
  stayed introduced because an added one had flooded its fingerprint.
- **A fix.** One case of each bug is retested on an unchanged build. If a case that failed in every replay, and needs no race, fault or sleep, is absent, the campaign gets
  a build id of its own.
- **A fix together with a changed build.** The control then passes too, which gave exit code 3 on every later night. From the second time, the case is undecidable and lapses.

Files are also recorded more exactly, since that works for rare bugs too. The recording commits two transactions, which covers the files of a commit; a hang
costs 5 s. An unopened data file counts with its hash if its name occurs in the build, which covers recovery. It is not pinned, since it may be a log.

| Also considered | Why not |
|---|---|
| Counting only runs with a sighting, against the share of commits | My first version. On overloaded cores, a clean night of 396 commits in 10 runs was followed by one of 496 commits whose 4 runs all failed. That gave 9.5%, and exit code 0. |
| Pinning the variables whose names occur in the build | `$BUILD_NUMBER` or `$TMPDIR` in a script would make the muted build unusable every night. In a cluster, the variables are those of each worker, not of the submitter. |
| Running the accepted campaign's seeds again | Exact for plain runs, but it costs as much as that campaign, and seeds do not fix native races. |

What remains is a bug of an unrecorded input that fewer runs show. No evidence distinguishes it from an old bug that the accepted campaign missed.

Later, a stored build [got the data files that predate its submission](bug-stored-build-lacks-late-file.md). Inherited variables and absolute paths remain as they were: their old values are stored nowhere.

## What stays, and why

A tested bundle that reads its own originals [is now noticed](bug-bundle-reads-its-originals.md). Each other row has a test that is expected to fail.

**Inherited variables.** The digests of late data files suggested the same for the variables whose names occur in a build. I measured the names, and did not build it.
Of 26 names that a shell or a CI system sets, `mysqld` contains 9, the two `postgres` programs 5 and 7, and etcd and the yardstick's C++ engine 1 each. They include `HOSTNAME`, `PWD` and `TMPDIR`, so a list of exceptions would be needed.
Three problems would remain. In a cluster the variables are each worker's, and the submitter cannot record them. A checksum gives a stored build no old value, so the best result is exit code 3. And the values themselves may be secrets.
Inheriting nothing is exact, but [gave wrong answers](sandbox-adapter.md#the-environment) for targets that rely on a variable. The test is `InheritedVariableIT.storedBuildKeepsTheValueOfItsInheritedVariable`.

**`trace_hash`.** The environment lies on the first stack, so even an unused variable moves the addresses that the hash covers. A target can branch on an address, so leaving them out of the hash would hide a real difference.
The test is `InheritedVariableIT.unusedInheritedVariableKeepsTheTrace`.

**A late data file on another worker.** The digests show that a file differs from the submitter's, but not whether the target reads it. Refusing each such worker would stop a campaign for any log file.
The test is `ImplicitBundleTest.copyOfTheTestedBuildGetsNoOtherVersionOfUnrecordedData`.
