# Secrets and the identity of a build

## The problem

`run` keeps credentials out of `--out`, which is often published. It stored `--fencing-token=strict` and `--fencing-token=off` as the same reference, so they were one
build. A different id alone would not help: the waived build would be replayed with today's value, and show today's bug.

With `submit` it was the other way round. The id was a hash of the command with its secrets, and the read token sees everything else that goes into it, so it could
confirm a guess.

## Options for `run`

| option | why not, or why |
| --- | --- |
| Keep the old values, or a key for them, in the user's home | It is exact, but a CI job that caches only `--out` would lose every waiver in every night. |
| A full salted hash in `--out` | A weak password could be found from a published directory. |
| Only passwords count as secrets | An API key is one too. |
| **A checksum of 16 bits, and another variable for each value** | Chosen. It misses one change in 65,536. It leaves 15 of a million guesses, each at the cost of a PBKDF2. The id has only the variable's name. |

An earlier build then lacks its variable and does not start, which gives exit code 3 until it is set, or a newer build is waived. That is right for a real credential, but
an option that only looks like one should give a verdict. One short word or number is no usable key or token, so after such a name it stays in the stored command. Reports still
mask it. A word has at most eight letters of one case and a digit; a first limit of ten mixed letters kept a real token. Passwords, and names such as `api-key`, never stay.

The first value that a directory sees keeps the former variable name, so builds of the previous release keep their ids and still start. The value of a `{secret:NAME}` that
the user wrote is declared to be no part of the build.

## The reported id

Inside the coordinator the hash stays. A build with a credential or an `env` value is reported under the id of its first campaign, as unstored builds already were.
