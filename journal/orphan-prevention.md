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

A process escapes only if it leaves the session, clears its environment and loses its parent, or if the watchdog is
killed together with the worker.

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

## Open

Sessions and process groups are matched by number. If a target has exited by itself and its identifier is reused
before the instance is closed, the stop or the watchdog can signal an unrelated session. One of about 15,000 starts on
a heavily loaded machine received an unexplained SIGTERM; whether this was the cause is not known.
