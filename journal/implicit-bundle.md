# Storing a build that has no `bundle`

## The problem

The gate replays a failure on the build of a waiver. Without `bundle` that build had been overwritten, so the code guessed whether two
campaigns had tested one build. It had three definitions: `CampaignDefinition.hasSameBuild`, `CampaignRecord.hasSameBuild` and
`seemsUnchangedSince`, the last with a digest that each worker computed from `/proc`. The guesses failed both ways. A muted bug failed half
of the nights in which only `BUILD` changed, and a script that only its caller named could change unnoticed.

Now `CampaignDefinition.computeBuildId` is the one definition, and a target without `bundle` gets an implicit one.

## Which files

| option | why not, or why |
| --- | --- |
| The campaign file's whole directory | It can be a home directory or a source tree with `--out`, logs and keys. That leaks, is huge, and changes the hash every night. |
| The directory without a list of bad names | `notes.txt` with a password is on no list. |
| Only code, by extension | It misses `$(cat options)` and a default `server.conf`, so a changed build keeps its hash. That is a false pass. |
| Files whose names occur in stored files, as Nix scans for references | A C program mentions `lib`, `src` and `data`, and a jar is compressed. |
| `/proc/PID/maps` and `cmdline`, as before | An interpreter closes a script after reading it. |
| inotify on likely directories | It cannot tell who opened a file, and needs a guess of the directories. |
| **Record `open` and `execve` during one start**, as CDE and ReproZip do | Chosen. The seccomp supervisor of the disk faults already existed, so the recorder has 60 lines. |

A start does not load everything, so the bundle also has the code of the same type beside each used file, and the code on search paths.
Python opens only the `.pyc` of a cached module, which is mapped back to its source.

Interpreters, Java runtimes and the C runtime are left out, as they are from an explicit bundle. Pinning them would end every muting at each
security update. The system's other libraries are stored if the server is native, since a nightly package can install its engine there.

## Where it runs

The tested build still runs in place. Running it from the copy would give an exact identity, but would break targets that read or write
other files of their directory later. The price is that a worker can have other files than the submitter had. Each worker therefore
compares the used files with the manifest after each run, by size and time, and by hash if those differ. A difference makes the build
unknown.

An earlier build is restored below a new root at its absolute paths, so `../lib` and `$ORIGIN` hold. The archive names files by their
hash, and the manifest by paths relative to the campaign, so another checkout gives the same hash. Absolute paths in the campaign file are
rewritten, and the copies precede `PATH` and `LD_LIBRARY_PATH`.

## Absolute paths

A script with `exec /srv/db/server` makes the copy run today's files. Such a replay reproduces every new bug, which is a false pass.

- Rewriting scripts, as conda does, cannot reach computed paths.
- Refusing to store such a build makes muting impossible for everyone whose script calls an unchanging tool by its path.
- Chosen: start the copy under the recorder too, and *pin* each original that it reads. The stored build runs only while their hashes hold.

My first version checked only those hashes. That misses `current -> releases/6`, since `releases/5` is still there and unchanged. A
worker now also records one start of a build with pinned files, and refuses any original that the manifest lacks. An explicit bundle gets the
same start if its source directory exists on the worker.

Pinning also serves files that should not be uploaded: those that look as if they held a secret, and the largest ones above 256 MiB. The
manifest has their SHA-256, which would let a holder of the bundle test guesses of a short file. Keys and password files are not even
hashed, because they are renewed. The patterns alone missed a launcher that compared its argument with the literal password, which an
existing test caught, so files are also searched for the values of the campaign's credentials.

## `BUILD`

The reply is a label, but the released manual told users to answer with their commit if their code lay elsewhere. The manifest therefore
has the reply's hash, if both starts agree on it. A changed reply then forces a replay, and a stored build that answers like the tested one
is unusable. A reply can only split builds, never join them.

## What an independent test found

A model that had not written the code found six faults in the first version, within ten minutes:

- A search path took every kind of code, so `PYTHONPATH=.` uploaded a zip file from a download directory. Code was not searched for passwords,
  nor were files in hidden directories pinned.
- Names were matched as substrings, so `tokenizer.py` was pinned as a secret.
- A server named `node` counted as an interpreter and was not hashed. Names now identify a runtime only in the system's directories.
- A module in a directory without `__init__.py`, loaded at the first commit, was missed. Small projects are now searched recursively.
- With an absolute path, only the files of the start were pinned, so the old build loaded new modules later.
- The check of a stored build was skipped with `max_instances`. It now waits for a permit.

Two of these fixes caused new faults. An unused test with a password literal became pinned, so editing it made the old build unusable; such a
file now only loses its link. And the size of a project counted `.git`, which switched the recursion off in every real checkout.

Running transactions during the recording would also find late data files. It is not done, because a broken build can hang in them.

## Cost

Two recorded starts and the copy, each measured twice on 32 cores with a load average above 100, so these are upper bounds. Both
measurements of each target gave the same hash.

| target | seconds | stored files | archive | pinned |
| --- | --- | ---: | ---: | ---: |
| the stand-in, which needs one start | 0.6 (5.8 with a cold JVM) | 0 | 211 B | 0 |
| HSQLDB through `jdbc` | 4.1, 4.3 | 1 | 1.6 MB | 0 |
| MariaDB from Debian | 5.5, 4.8 | 20 | 12 MB | 0 |
| PostgreSQL from conda-forge | 7.7, 7.3 | 41 | 27 MB | 17 files of `share` |
| MySQL from conda-forge | 16.1, 12.4 | 93 | 45 MB | `openssl.cnf` |

`run` does this while its replicas start. `submit` now starts the target on the submitting machine, which it did not before. With
`max_instances` it does so only while no campaign runs, because such a target may hold a fixed port.

## Real nights

Each night was an `isofarm run` of 6 s with two slots on the stand-in, whose launcher script changed every night. The machine was overloaded.
The muted bug was `lost-update`, muted once after a first night.

| build | with `bundle` | without |
| --- | --- | --- |
| correct (on the first version) | exit 0 in 20 of 20 | 20 of 20 |
| only the muted bug (after the first six fixes) | exit 0 in 20 of 20 | 20 of 20 |

That bug is deterministic and has one cause. Muted races, crashes and several bugs at once were not measured.

## Limits

The recorder does not see `stat`, a file that is first read after the start and is no code, a remote service, or an interpreter's
system-wide packages. It also misses inherited environment variables.

An explicit bundle whose script runs a changing program outside it keeps its hash. The released code noticed that by the reply to `BUILD`, so
the coordinator still does: if the first two runs agree on another reply than an earlier campaign of the same build had, the build is unknown.
Two runs are needed because a reply may hold a start time. With alternative settings or a constant reply, such a change is missed.
