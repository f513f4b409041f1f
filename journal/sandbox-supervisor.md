# The deterministic supervisor

## Problem

isofarm controlled only the clients. A seed did not fix a run with faults, a failover cost real seconds, and a lock wait could be
seen only with the target's help. A prototype in Java (ptrace, a seccomp filter, one thread at a time) had run eight databases with
equal traces. The module `sandbox` is that prototype as a library. This file has what changed and why.
[sandbox-instructions.md](sandbox-instructions.md), [sandbox-socket-buffer.md](sandbox-socket-buffer.md),
[sandbox-spin-loops.md](sandbox-spin-loops.md) and [sandbox-without-namespaces.md](sandbox-without-namespaces.md) have one decision each.

## Decisions

**A tracer thread for each instance.** The kernel accepts ptrace requests from one thread only, and kills the tracees when that thread
ends. The prototype used the caller's thread, but isofarm starts, uses and closes an instance on different threads. A hand-over costs two
context switches for each run, so `runScript` moves a whole client loop to the tracer. Client reads and writes touch only Java objects.
For the same reason the time lives in a Java field and is copied to the shared page around each resume: a read of a mapping that
`close` has removed would crash the JVM.

**Keyed choices.** The prototype drew thread choices and latencies from shared streams, so one more call anywhere changed everything
after it. Now a choice is a hash of the seed, an identity and that identity's counter. A thread's identity is its node, the node's start
number and its path in the tree of threads, not its id, which other nodes shift. `setSeed` resets the counters, so a caller can key
choices by step. Entropy has a counter that is never reset, because equal UUIDs after a repeated seed would be a false alarm.

**Due times instead of a uniform choice.** A uniform choice among runnable threads has no bound on a thread's delay, and cannot be keyed:
the index depends on who else is runnable. Each thread now draws a due time within 50 µs and a slice of at most 32 scheduling points.

**A yield is a short sleep that keeps the instance busy.** The prototype added 10 µs to the clock at each yield. The n-th consecutive
yield now takes 1 µs + 2n ns, up to 100 µs. An exponential back-off was rejected on paper: it makes an endless spin cheap, but turns a
bounded spin of 1,000 rounds into seconds, and so into a false timeout.

**Try in the kernel, wait in the supervisor.** `wait4`, `waitid`, `flock`, `F_SETLKW` and `semop` run in their nonblocking form and are
repeated when something may have changed. This replaced the prototype's list of exited children, and gave file locks and System V
semaphores, with `SEM_UNDO`, in about 100 lines. The kernel then cannot see a deadlock, so the supervisor finds it with `F_GETLK`.

**Shared futexes by location.** The prototype keyed them by node and address. Without randomization, two processes have equal private
addresses, so one could take the other's wake-up. A waiter now matches by process and address, or by the inode and offset in
/proc/PID/maps. After a thread's exit, each shared waiter whose word has changed is woken, which covers both `pthread_join` and robust
mutexes.

**An allowlist of calls.** The prototype passed unknown calls to the kernel. Now a call is untraced, absent (`ENOSYS`), handled, or an
`UnsupportedTargetException`. A kill from outside and a `clone` that the host refuses are `SandboxException`s too.

**Data in a private tmpfs**, reached through /proc/PID/root, and not a bind mount of a host directory: inode numbers and the order of
entries repeat, and nothing remains after a kill of the JVM.

## Bugs that tests found

- A forked child inherited the full signal mask that the tracer sets while it injects a call. A shell, a JVM, Python and Go all ran
  correctly like that; the first test that sent SIGTERM did not.
- `close` hung after an unsupported call: SIGKILL does not end the stop of a thread that is already exiting. It also left init as a zombie
  of the container, because init's parent died first.
- The shim library rereads an open /proc/thread-self/stat to see whether a thread sleeps. With the prototype's constant content, every lock
  wait of RocksDB looked like a hang. The state letter is now a mapped byte that follows the scheduler.
- `timeout(1)` sends SIGCONT, which gives a seized tracee a `PTRACE_EVENT_STOP`. That was taken for job control.
- Two periodic POSIX timers on one real-time signal queued a signal for each expiration.

Each case of the C programs runs on the real kernel and under three seeds, and once more as a user without privileges. Of the first 61
cases 60 agreed at once. In the other, an injected `fcntl` inside `ppoll` broke the temporary signal mask; the check now reads /proc.

## Results

[journal/measurements/sandbox.md](measurements/sandbox.md) has the current table. With one seed, kills and restarts, and busy loops on
the same cores, all 625 runs of eight targets repeated their trace and replies. The 100 runs of etcd and of the stand-in were spread over
two and three JVMs. The runs had no partition or pause, and only one seed.

The goal of half the native statement rate is met by PostgreSQL (0.70 to 1.15) and the stand-in (0.67 to 0.77), about reached by MariaDB (0.46
to 0.52), and missed by RocksDB (0.32 to 0.63), etcd (0.33 to 0.47), Badger (0.31 to 0.34) and MySQL (0.24 to 0.35). The load average was about 70 on
32 cores, and native rates varied by up to a factor of two. The ratio follows the stops a statement. Go gains nothing from the socket
buffer; in a trace of etcd, the most frequent calls were `nanosleep` and `futex`.

Not tested: another processor model, another kernel than 7.3, and a C library other than glibc 2.36.

## How the later parts fit

**Preemptions.** `ElfFile` already walks the functions of each mapped file with an instruction decoder, and atomic instructions are one
more kind of site. `Breakpoints.passBreakpoint` shows the step over an int3. A preemption is `Scheduler.blockTask` with a deadline, at the
place in `Supervisor.runToSchedulingPoint` where a yield point yields. A buffered send is not a scheduling point, so a search that wants one
there should treat the sites of `Redirection` as its own.

**The disk model.** Every call that changes a file already stops: `DiskCalls` lists them, except `write` and `writev` (`TransferCalls`),
`open` with `O_CREAT`, `O_TRUNC` or `O_SYNC` (`PathCalls`) and shared mappings (`ProcessCalls.mapMemory`). A model can read the old bytes
through /proc/TID/fd before it passes a call on, and return an error instead of passing it. `CallHandler.BUSY` gives a call a duration,
so a kill can already fall inside a sync. Stores to a mapping have no stop and need a comparison with the last synced content.
