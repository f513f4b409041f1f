# Running campaigns in the sandbox

## Problem

The supervisor makes one script give one execution. A campaign needs more: the *schedule* that a run records must replay to the same
execution, it must survive shrinking, and its replay on another build must never be taken for a fix. In a deterministic sandbox an inexact
replay is worse than a native one, because it fails the same way each time and repeating it gains nothing.

## Where the seed goes

| option | judgement |
| --- | --- |
| Start every instance with one seed, and reseed at the first step | My first plan, since spare instances would work. Every run would have the same first leader and the same random state in its processes, so "independent" replays would not be. |
| Reseed at each step with a key of the step, so that a removal disturbs little | Dropped. Two steps with equal keys would get equal bytes from `getrandom`, such as equal identifiers of two incarnations, which is a false alarm. It needs keys that are unique and stable. |
| A `seed` step that selects the seed with which the instance starts | Chosen. Without the step, each replay draws a seed. |

The step is an ordinary unit of the reducer. Its removal is accepted if the failure survives under other seeds, and the rest of the shrink
then reuses instances and uses the native statistics. The five cases that I inspected, on the durable and the replicated stand-in, lost their seed.

## What a run did outside its schedule

| hidden activity | in the sandbox |
| --- | --- |
| the executor waits because the source has nothing to release | the step `await-replies` |
| a leader probe that finds none | the step `probe-leader` |
| the wait that measures the first failover | an `await-recovery` step |
| the waits of the audit for lost writes | `sleep` steps |
| time that statements took in a fault, recorded as a sleep that only replays sleep | the run sleeps too |
| replays connect in advance, and defer connections past a failover | neither happens under a seed |
| replays wait longer for a reply that the recording announces | that wait comes last, so it is empty in an exact replay |
| batches | none are sent |

`await-replies` never reports a hang. After a removal it can precede the holder's commit, and three of them would have looked like a
repeated stall.

With these, 34 of 38 runs with faults replayed to the same trace hash. I traced the differences to one cause: the 500 µs that a racing
maintenance task gets was also waited when no step followed, which the schedule does not show. After that fix:

| correct target | faults | runs | replays with the same steps and hash | false alarms |
| --- | --- | --- | --- | --- |
| replicated stand-in | kill, pause, partition, clock | 41 | 41 | 0 |
| etcd | the same | 21 | 21 | 0 |
| PostgreSQL | kill, pause, clock | 27 | 27 | 0 |
| RocksDB | kill | 17 | 17 | 0 |

These runs had 616 faults in all. Ten separate `fuzz` processes with one seed gave one hash on each of the stand-in, etcd and PostgreSQL, with
faults, on a machine at over three times its capacity. Four did on MariaDB with faults, and two on MySQL without.

## Lock waits

With `waits`, the probing detector runs unchanged in virtual time. Without it, a statement is blocked after 5 virtual ms on an idle target;
the prototype found that equal to `pg_blocking_pids` in 25,000 verdicts.

The first run on RocksDB reported a false hang. Its shim reads a thread's state from `/proc`, which the supervisor then showed as always
running, so `WAITS` never listed the waiter. The supervisor now emulates that, but any probe can depend on something similar. So in the sandbox an
unlisted statement with a possible holder on an idle target counts as blocked. A real hang still shows once the holders have ended.

## Other builds

A schedule with a seed is never absent (`ReplaySeries`). A retest replays it once, and then treats it as a pending finding without its seed: a
control measures the hit rate over seeds, and that rate sets the number of passes. Without a control the result is inconclusive. Comparisons with a
baseline drop the seed likewise.

A rate of one mode says nothing about the other. I first wanted a doubt for that in the retest, but comparisons, controls and bisection
would each have needed it. Instead the mode follows the recorded target, as drawn settings do. A case of an earlier release with a clock step is
the exception: it now needs the sandbox, so its stored rate is discarded.

## SQL servers

`initdb` runs in a sandbox too, with a fixed password, so that the template is equal on every worker. The order of the server's settings came
from `Map.of`, which differs between JVMs, and is now sorted. The native clean-up after a kill must not run: it calls `ipcrm` with the
guest's segment number. MySQL spins while it starts, so a start that learned a yield point is repeated, and the launcher keeps the point.

## Speed

In a profile of the plain stand-in, about nine samples in ten were in `ptrace` and `waitpid`, which include the guest's own time. The hand-over
to the tracer thread was 2%, so the executor stays on its own thread.

## libfaketime

It is deleted, with the signal-safe mode, the monitor of handlers and timers, and the repetition of runs. The clock of a sandbox works for Go and
for absolute timers. `execution: auto` chooses the sandbox for `clock` and for nothing else, because no native run can serve that fault.

## What remained after the first version

[sandbox-cases.md](sandbox-cases.md) has since replaced the removable `seed` step and the rules for other builds.

- `auto` does not choose the sandbox otherwise. First the set-up check must compare two trace hashes, and a mixed campaign needs a mode for each run.
- Every seeded replay starts new processes, which dominates a shrink. Snapshots would remove that.
- Disk faults, preemptions and single delayed messages are no steps yet. `NodeDisk` and `ThreadScheduler` are their interfaces.
- The memory of a sandboxed instance is not measured, so `max_instances` is not lowered for a large target.
- `protocol: h2` needs a client without threads of its own.

## Choosing the mode

`auto` gives each run a mode. Plain rounds stay native, and inject no fault while the sandbox injects them. `SandboxCheck` runs two probes of one seed in
parallel, once for each build and worker, and up to four, since a probe that learns a yield point differs from later ones. A run waits for the check only
within its own time, so that a slow target still gets native runs. After an error of the sandbox, the run is repeated natively; an unsupported call, or three
errors in a row, ends the use of the sandbox.

An independent model tester showed that the first probe passed with no commit at all, on a target whose backend was outside the sandbox. It now needs a
commit. In 40 s on a loaded machine, etcd's check was apparently still undecided, and the campaign passed with no sandboxed run and no kill. Not measured: the cost of the check
to a first case, plain bugs against the previous release, and the memory of a sandboxed instance.

## The environment

A sandboxed target first inherited three variables, so that all shells and workers gave one execution. Once campaigns mixed both modes, an independent
model tester got a wrong answer in each direction: a target that synced its log only with an inherited variable was accused of a lost commit, and a
bug behind such a variable passed. The target now inherits everything but the variables that identify a shell or a machine. The cost is that two
environments can give two executions, which the search of a case's neighborhood already covers. Test: `SandboxIT.sandboxedTargetInheritsTheEnvironmentLikeANativeOne`.
