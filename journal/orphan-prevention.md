# Stopping every process of a target

## Problem

A worker starts thousands of instances a night. One that outlives it keeps a port, memory and a directory. The worker
may die by SIGKILL, and a target may be a wrapper script, may daemonize, or may put its children in new sessions.

## Options

The choice predates the measurements below, and the rejected options were not built.

| option | why not |
| --- | --- |
| shutdown hook and `ProcessHandle.descendants` | does not run on SIGKILL; loses a child whose parent has exited |
| `PR_SET_PDEATHSIG` | covers only the direct child, and fires when the starting thread ends, as pool threads do |
| a cgroup or PID namespace for each instance | exact, but needs privileges or delegation that CI containers often lack |
| the target exits when standard input closes | the protocol cannot demand this of PostgreSQL |
| **a session, an environment marker and a watchdog** | chosen |

Each instance starts under `setsid` with a unique marker in its environment. Its tree is that session, every process
with the marker, and their descendants. One detached shell for each build reads a pipe from the worker; when the pipe
closes for any reason, it signals the recorded process groups and every marked process, and removes the directory.

A process escaped if it left the session, cleared its environment and lost its parent, as a daemon that calls `execve`
with no variables does. A subreaper needs a native call, which Java 17 lacks, and such a daemon closes an inherited
descriptor. The marker is therefore also the soft `RLIMIT_RSS`, which Linux ignores, children inherit and
`/proc/PID/limits` shows. The variable stays, because a finite hard limit rules out the other marker.

As PID 1 the JVM kept one zombie for each PostgreSQL instance: the shell that translates the stop signal exited before
its server. That shell now waits, and as PID 1 the launcher stays a shell, which reaps the orphans of any target.
Ten seconds of replays left 276 zombies before, and none after.

## Cost

A stop lists the tree twice, before SIGTERM and after the exit. The first version read `/proc/PID/stat` of every
process. Profiling `replay --runs 100` on a machine with 455 processes showed that this was half of isofarm's CPU
time: 35 ms a stop, where the stand-in starts in 80 ms. It grows with the number of instances on the machine.

| option | result |
| --- | --- |
| skip the identifiers that existed at the start | rejected: identifiers wrapped within minutes on that machine, so a child can reuse one |
| signal the root, wait, and list once | rejected: a child in its own session is found only while its parent lives |
| **read only identifiers from the root's to the kernel's latest** | 60 replays on one core took 14.7 and 11.7 s before, 11.4 and 10.6 s after, alternating |

The window is valid unless the identifiers have gone through a whole cycle. The machine's fork counter rules that out;
after 8,192 forks the full scan is used, and an instance that old has amortized it.

## Reused identifiers

The first version matched sessions and process groups by number for as long as an instance was open. The kernel reserves
that number only while the session has a member, so after a target had exited by itself, the stop or the watchdog could
signal an unrelated session. One of about 15,000 starts on a loaded machine received an unexplained SIGTERM; whether
this was the cause is not known.

| option | result |
| --- | --- |
| signal only marked processes | rejected: PostgreSQL and Redis overwrite their environment with the process title |
| an idle process in the session reserves the number | rejected: it is orphaned, so it stays a zombie in a container whose init does not reap |
| a shell as the session's leader until the close | rejected: it drops variables whose names are not shell identifiers, and hides the exit status |
| trust the session while a member is older than the leader's exit | rejected: loses an unmarked worker that a background server forks later |
| **release the number when the session is empty or has another leader** | chosen |

`ProcessSession` polls every 50 ms, but only from the leader's exit to the release, which also deletes the watchdog's
`pid` file. Both sides compare the leader's start time before they signal, and each signal from the JVM checks the start
time of its recipient. A normal stop ends before the first poll: 60 replays on one core took 10.2, 11.4 and 9.3 s before,
and 10.5, 10.4 and 7.9 s after, alternating, at a load average near 100.

A wrong signal still needs all of this between two polls: the session empties, its number is reused, and the new owner
starts a session, forks and exits.

## Temporary files and shared memory

Each kill of a DuckDB target left its native library in `/tmp`, 11 GB in 90 s, and a crashing JVM left 1,114 logs in the campaign's
directory. Each node now has its own `TMPDIR`. A JVM ignores that variable, and users' shims are often JVMs that a script starts, so
`JAVA_TOOL_OPTIONS` carries the directory too.

A private IPC and mount namespace would free all shared memory, but needs privileges that containers often lack. Removing whatever
appeared during an instance's life would hit other programs. System V records a segment's creator. A file in `/dev/shm` has none,
so it must be new, have been mapped by the node, and be mapped by no process now.
