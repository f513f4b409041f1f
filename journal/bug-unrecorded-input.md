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
  too many runs (`SightingComparison`). With k such runs, and a share s of the commits of both campaigns, equal rates give that with probability s^k.
  The bound is 1% if the accepted campaign was clean, and is divided by the number of its fingerprints otherwise. s is at least 0.2, because a bug can depend on the kind of
  a run and not on its length, and a race or fault gets ten times its commits. So it takes 3 to 7 runs after a clean night of equal length.
  Campaigns with a narrower search, and those of an earlier release, are no evidence.
- **A fix.** One case of each bug is retested on an unchanged build. If a case that failed in every replay, and needs no race, fault or sleep, is absent, the campaign gets
  a build id of its own.
- **A fix together with a changed build.** The control then passes too, which gave exit code 3 on every later night. From the second time, the case is undecidable and lapses.

Files are also recorded more exactly, since that works for rare bugs too. The recording commits two transactions, which covers the files of a commit; a hang
costs 5 s. An unopened data file counts with its hash if its name occurs in the build, which covers recovery. It is not pinned, since it may be a log.

| Also considered | Why not |
|---|---|
| Fisher's test on runs | A minute on four loaded cores had 7 runs, of very different lengths. |
| Pinning the variables whose names occur in the build | `$BUILD_NUMBER` or `$TMPDIR` in a script would make the muted build unusable every night. In a cluster, the variables are those of each worker, not of the submitter. |
| Running the accepted campaign's seeds again | Exact for plain runs, but it costs as much as that campaign, and seeds do not fix native races. |

What remains is a bug of an unrecorded input that fewer runs show. No evidence distinguishes it from an old bug that the accepted campaign missed.
