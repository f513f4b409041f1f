# An input that the recording misses

An [implicit bundle](implicit-bundle.md) records one start of the target. A change in a data file that is first read later, or in an inherited
environment variable, leaves the build's hash unchanged. If the reply to `BUILD` is also unchanged, the gate takes the new build for the accepted one.

A start script that passed `$SERVER_FLAGS` to its server showed this. The first campaign was correct. The second had a defect in that variable,
reported two new groups, and exited with 0 under `--fail-on introduced`. With any other change of that kind, a fix also keeps the old failures.

None of these options was built:

| Option | Gain | Cost |
|---|---|---|
| Hash the whole environment | It covers variables. | A CI system changes some on every run, so a retry would be another build. The stored build would still inherit the new value, unless the values, which may be secrets, were uploaded. |
| Run transactions during the recording | It covers the files that a commit reads. | It misses those of recovery and of rare paths. |
| Store the whole directory | It covers all data files. | It uploads unrelated files, and logs change the hash. |

Variables in `env` and files in `bundle` are part of the build, so a campaign file can avoid the problem.
