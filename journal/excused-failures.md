# Which failures may be excused

A review counted 22 places that dropped or downgraded a failure, each by its own heuristic, and almost none reached the report. Testers then made a
segmentation fault, 219 unanswered commits and a build that aborts in 30% of its starts pass. The rule is now: isofarm blames itself or the host only after a
control or a measurement, calls a failure intended only if the campaign or the manual says so, and counts the rest by reason (`Excuse`).

A run's counts travel in its statistics. Those of starts and discarded runs wait in the build's counter for its next completed run, so the last few of a worker can be missing.

## An exit after a pause

No experiment separates a watchdog from a defect in the handler of a timeout: both need the pause. The [earlier rule](delayed-fault-effects.md#an-exit) read the message.

| option | judgement |
| --- | --- |
| A campaign key that declares a watchdog | A new feature, and it would excuse every exit after a pause. |
| An ordinary crash | A silent watchdog has the key of every silent crash that needs a pause, and ends most runs, which gives exit code 3 even if it is muted. |
| **A crash whose cause ends in "after a pause"** | Its key has the exit code and the report. It does not count toward the share of crashed runs, since isofarm chooses how often it pauses. |

A replay may drop the pause from such a finding, but never add one, so no reduction slips into the muted group. A memory fault never gets the mark.
Under `execution: sandbox`, the test server's watchdog ended each run after about 25 commits and before any audit. A store that drops blind writes then passed 6 of 8 seeds.
The steps before the pause are now repeated on another instance if a write is in doubt, and 2 of 8 pass.

## An exit after a long suspension

A crash that recurs with suspensions of 100 ms is a race. For the others:

| control | judgement |
| --- | --- |
| Postpone the statements that completed during the suspension | A watchdog over a queue needs them too. |
| Fire the timers without advancing the clock | Many watchdogs count ticks. |
| **Keep the thread suspended for 5 s more** | Every watchdog in another thread fires, even one that takes a second to abort. |
| **Pause the whole node for the suspension's sleeps** | Every check of elapsed time fires, but periodic work runs only once. |

An abort that replays, but in neither of the last two controls, needed the work of other threads and then the rest of its own: a race. A plain exit stays excused,
because an orderly shutdown can wait for the suspended thread. So does an assertion of another thread that needs two timers; it makes the same calls as a watchdog that counts ticks.
The known false alarm is a thread that compares a tick counter after its suspension, and aborts.

## Errors in a race run

Excusing every error after a second of sleep would hide the races of all background work, since scenarios sleep for 1.1 s with transactions open. An error whose transaction
overlapped both a suspension and such a delay gets the controls above, and two for limits on age: its session alone with the same sleeps, and all steps without suspensions.
Any error in a control excuses. A target with short timeouts has such errors in most race runs, so a worker examines the first four runs with each text, and then every 16th.

## A full disk

Free space at the time of a failure had been rejected as evidence, because other instances free theirs within milliseconds. The least free space during the instance's life
has no such gap, if it is sampled every 5 ms. A target can also fail to allocate a segment, or delete its own journal at once, so space for a copy of its files must be free,
up to 64 MiB; sparse files would otherwise excuse every crash. A probe file covers quotas and inodes. A failed allocation of more than that is now a finding,
and so is any memory fault but SIGBUS.

## A crash during a start

| option | judgement |
| --- | --- |
| Exit code 3 above a rate | No case, no muting, and a rare segmentation fault passes. |
| A new kind of finding without a schedule | Every job and format would need a special case. |
| **The next instance reports it, like a sanitizer's report at a start** | Replays start their instances in the same way, so shrinking, retests and muting work unchanged. |

A sandbox would repeat its crash, so it continues with another start seed under the name of the first. If three others crash too, the sandbox is the likelier cause.
An abort with a taken port, or with the message of one, only earns a repetition: a night has thousands of starts, and some lose their port. A plain exit code is as often the host's fault, and is only counted.

## What stays

Errors during a fault, beyond a declared limit, or after a long sleep are intended by the manual, and only counted. A range delete exceeds `transaction_bytes` only if the
writes in its range can. An error of the sandbox no longer loses the anomalies since the run's last check, and an excused exit no longer removes earlier closed connections.
A hung statement can still be cancelled as a deadlock's victim on a target without `waits`; those are counted too.

## Cost

Three alternating pairs of one run on `race_server.cc`, against the previous release and together with the other fixes of that time: 7% longer in the sandbox (7.4 s against 6.9 s),
0 to 7% natively, and 2 to 5% for a race run that a watchdog ends. The difference was not attributed to single changes.
