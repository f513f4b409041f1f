# A feature that the sandbox lacks can be reported as a crash

- **Found by:** An independent test of the sandbox, by a model.
- **Symptom:** The SQLite shim was changed to make one further call at its 20th commit, and to exit if that call fails. Six variants exited 0 natively
  and 1 in the sandbox: `pwritev2` with `RWF_DSYNC`, `copy_file_range`, `sendfile` to a socket, opening `/proc/self/status`, checking that a write
  advances a file's modification time, and reading an inherited environment variable.
- **Cause:** The sandbox answers these with `ENOSYS`, `EINVAL`, `ENOENT` or a constant, and assumes that each program has a fallback. A program
  without one that needs the feature at its start gives a start failure, which is right. One that needs it later is accused.

## Serving more

`pwritev2`, `copy_file_range`, `sendfile`, `statx`, `close_range`, `adjtimex`, inotify and the common files of `/proc` now work; `files.c` compares
them with the kernel. The restricted environment is intended.

**Timestamps.** To assign a time at the first `stat` after a change would need no hook, but gives the wrong age and order, and recovery code sorts
by it. So after each changing call the supervisor stores the virtual time in the inode. A time within the instance's real lifetime means that the
kernel has changed the file, so failed calls need no special case.

**inotify.** Berkeley DB JE cannot start without it. The supervisor owns the kernel's instance and drains it at each scheduling point. That is
less code than deriving events from calls, but the instance is native state, which a snapshot must recreate.

## The rule for what remains

| option | judgement |
| --- | --- |
| End the run at any refusal | Refuses nearly every target: the C library, Go, the JVM and jemalloc all probe. |
| Doubt each failure after a refusal that follows the start | Hides every crash of a JVM, whose error report reads many files of `/sys`. |
| Remember across instances which refusals were survived | The verdict of a replay would depend on earlier runs. |
| Serve late files from the host, and doubt failures only after late calls | Built first. It counted commits: a refusal explained a crash until three had followed. |
| Let control replays decide | Chosen. |

A file that is first asked for after the start is the host's, so nothing is refused. Any other refusal is recorded, by its errno and not by a list of
calls, which covers calls that do not exist yet.

## Controls

The count was wrong both ways. A target that probed at its start and needed the feature later was accused, and one that probed late had its real hangs
doubted. No rule on the sandbox's own observations can do better: "probe, then exit for another reason" and "exit for lack of the feature" make the same calls.

| option | judgement |
| --- | --- |
| Require a native failure | Loses every crash that needs a preemption, a timer or a disk fault. |
| Publish if the statements pass in the sandbox without any fault | Accuses a target whose recovery needs the feature. So controls keep the faults that both modes have. |
| Repeat the seed in the other mode | Its workload differs, so a rare statement that needs the feature is missed. |
| Test the reduced case | The best evidence, but the finding is then saved already, and the gate would need a way to retract one. |
| Replay the recording without precise timing, in both modes | Chosen. |

A sandboxed pass counts only if that control was refused what the run was refused after its start. Otherwise a checkpoint that needs a mode of `fallocate`
after five minutes would look like a timer bug. The second of the three sandboxed controls keeps the long sleeps, so that a harmless late probe can be survived.
I first wanted to include repeated refusals of features that a start had survived. A JVM's error report rereads such files, and no passing control would.

A control runs its steps twice, because a recording ends at its failure, and one further abort would keep a replay below a threshold such as the 20th commit.
A supported signature is remembered for the build, so a real crash costs one or two replays for each process. An exact replay of a case costs none.

A native control waits at most the default `statement_timeout`: the first version really waited for a test's virtual hour.

An independent test had a target that renews a lease at a server on the machine. Its `ECONNREFUSED` counted as no refusal, so the crash looked like a timer
bug. A connection to a port that no node ever binds is now one. The check of `execution: auto` also demands a commit, since such a target may abort everything.

**What remains.** A failure that needs a timer, a sandbox-only fault or mere chance looks like a race, even if its cause is a feature that was optional at the
start.

**A failure that no control supports.** At first each of these was attributed to the sandbox, and the campaign continued natively and could pass. That was a false pass in two cases:
a bug that needs a timer or a disk fault and happens to follow a late refusal, which no native run can reach, and a bug that the sandbox's scheduling exposes under every seed.
A pass now needs both a suspect, a feature that was first refused after the start, and a difference on equal steps: all sandboxed controls fail and all native ones pass.
Anything else fails its seed, so the campaign exits with 3 and names the failure. The cost falls on a correct target that starts in the sandbox and later depends on its user, its date,
or a feature that it probed at its start. It needs `execution: native`. Refusing the same features in a native control would decide more of these, and was not built.

## What small programs showed

Each ran natively and three times in the sandbox, and the last two trace hashes were compared.

| program | result |
| --- | --- |
| C++20 threads: static, jemalloc, tcmalloc, ASan, TSan; C with musl; tokio; Go, also with `-race`; Node.js; Python asyncio and multiprocessing; Java NIO | equal output and hashes |
| asserts, five fatal signals, exceptions, sanitizer reports, Rust and Go panics, a JVM's segfault and heap exhaustion | equal exit codes; the output differed in ids and addresses |
| `echo abc \| grep b` | printed nothing: the placeholder of standard output was `/dev/null`, which grep detects. It is now a pipe. |
| `ulimit -c unlimited` | failed, since the sandbox lowers the hard limit. Raising it is now ignored. |
| any exit under ASan | unsupported, because LeakSanitizer traces its process. It is switched off. |
| a segfault of a thread under ASan | two crashes: the stack after the summary was parsed as a second report. Fixed in the scanner that both modes share. |
| Node.js `cluster`; a named pipe | unsupported, with the cause |

`splice` stays refused. Go falls back only if its first call fails, so serving socket to pipe without pipe to file would break a copy in the middle.

## Controls that slept for minutes

Each sleep of a native control was cut to a second, but a run of race scenarios has hundreds, and a control has its steps twice. One `fuzz` of `ScenarioIT` had not ended after 8 minutes.
The last sleeps now share 10 s, and the earlier ones take a millisecond each.
