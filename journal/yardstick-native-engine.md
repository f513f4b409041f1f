# A native engine that the search was not fitted to

This entry names no bug's mechanism, so whoever tunes the search may read it.

## Problem

The yardstick's engines run on the JVM, and only `threaded` has races. None has the combination that users bring: native threads, timers, a log and
recovery, and no pause points. A search that is measured only on bugs that its authors planted finds those bugs. The [engine](../yardstick/native/README.md)
was therefore written by a model that had read the target protocol and the user's pages on campaigns and disk faults, but not the search, the
shrinker or the sandbox. The kinds of bugs follow reports in the trackers of RocksDB, Pebble, Badger, ScyllaDB and others, and well-known patterns; no code does.

## Decisions

| question | choice | rejected, and why |
| --- | --- | --- |
| switches | run-time flags | One binary for each bug: addresses would differ, so a case could not be replayed with one bug off. |
| their names | kind and number | Descriptive names appear in every campaign file and report. |
| conflicts | abort at once | Waiting needs deadlock detection, and `WAITS` for repeatable schedules. The engine therefore has no bugs in lock queues. |
| `RESET`, `MAINTAIN` | absent | Few real servers have them, and `MAINTAIN` would replace the timers that are to be measured. |
| a failed sync of the log | exit | Continuing needs the commit's outcome, which only recovery can tell. |
| held-out bugs | 3 of 9, 2 of 7 and 2 of 6, drawn from the system's random source after the code was written | A choice by the author would follow the guessed difficulty. |

After the bugs were written, it became known that the sandbox's disk model follows ext4 and XFS, which hide `disk-4`. The bug stays: removing what
the tool cannot find would fit the yardstick to the tool. Expect a miss there.

## Is the correct build correct, and is each bug real?

The checks used a throwaway copy with timers 20 to 50 times shorter, and a client with 10 connections that checks atomicity, lost and aborted writes,
write skew and deleted keys. A preloaded library recorded the file operations and injected errors. A simulated power loss kept a random subset of the unsynced
sectors and of the unsynced directory operations.

| correct build | commits of the append workload | result |
| --- | --- | --- |
| ThreadSanitizer, 100 s | over 20,000 | no report; it does report a bug that is switched on |
| random sleeps in the bugs' windows, 8 runs | over 30,000 | no violation |
| 766 starts ended by kills or power loss, most with short writes, `ENOSPC` and `EIO` | 25,845 | no violation |

Each of the 22 bugs, alone, violated a check in that copy: the races with a sleep in their window, 21 within 7 s and one after 56 s. Two races first
seemed unreal. For one, the client lacked the transaction that shows it, and for the other, the copy lacked the sleep.

## What 45ee47d3 finds

Each campaign ran once with seed 1 on 4 cores of a loaded machine, with 2 minutes of fuzzing and a drain of 45 s. That version has no `disk-error`, so `disk-1`
was out of reach. A second campaign shared the cores for about a minute of `background`. The held-out bugs were not run.

| campaign | transactions | sightings | cases | bugs with a case |
| --- | --- | --- | --- | --- |
| `clean` | 833,181 | 0 | 0 | |
| `clean-faults` | 313,663, with 1,364 kills and 1,353 power losses | 0 | 0 | |
| `races` | 331,208 | 1 | 1 | `race-4`, 1 of 5 |
| `background` | 223,729 | 435, all saved findings from 3 seeds | 0; 14 findings of 27,000 to 71,000 operations stayed unreduced and unattributed | 0 of 5 |
| `faults` | 54,924 | 295 | 2, in one group | `race-6`, 1 of 5, by the group's best case. Seven runs ended with the symptom of `disk-2`, which did not reproduce |

The first `attribute-case` used the exit code of `replay`, and so blamed no single bug for the case of `race-6`: without that bug, the replay's variants
met `disk-2`, which also gives exit code 1. It now prints the outcome of the case's own anomaly.
