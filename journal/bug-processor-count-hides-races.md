# One processor hid the races of servers that size their threads by it

- **Found by:** An independent model tester, with two servers.
- **Symptom:** A Go store that calls `runtime.GOMAXPROCS(runtime.NumCPU())` passed a default campaign, and a replay of its race's case said "absent". A Java 25 server with a virtual thread for each connection had no sighting in three race runs.
- **Cause:** The sandbox showed one processor, so each had one thread for all sessions. While that was suspended, no other statement could run. `GOMAXPROCS=4` covered only Go's default.
- **Fix:** The starts of runs with preemptions show four processors. Other starts, and the seeds of formats 4 and 5, keep one. Still only one thread runs at a time.
- **Test:** `StartCrashTest.onlyNewStartsForPreemptionsSeeSeveralProcessors`. Both of the tester's scripts now find the race.
- **Cost:** One race campaign of 40 s on one slot for each count, side by side at a load average above 100. MySQL sent 16,943 statements instead of 19,901, and a JVM with default options 11,358 instead of 14,506.
  The JVM's race got the same case, after 44 s instead of 47 s. These are single runs.
  With four processors, two runs of one seed had equal traces on each of etcd, Derby, MongoDB and MariaDB. A short run of MongoDB took 116 and 81 s, against 79 s with one.

| option | judgement |
| --- | --- |
| An option for each runtime, such as `jdk.virtualThreadScheduler.parallelism` | Misses a program that asks for the count itself, as this Go store does. |
| Four processors in some of those starts | Cheaper, but a retest from a start with one would still say "absent". |
| Four in every start | Runs without preemptions would pay for threads and spin loops that they do not need. |

**Open.** A case of format 4 or 5 is retested with one processor, and the worker's check of determinism uses one too. `GOMAXPROCS=1` has [its own entry](bug-go-processor-count-hides-races.md).
