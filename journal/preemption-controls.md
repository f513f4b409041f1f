# Failures that a preemption run causes itself

## Watchdogs

A suspension lasts up to 1.25 s, so that timers fire in it. A correct target may end itself after such a delay. The first rule excused an exit during a long
suspension unless its text named a defect. It was wrong in three ways, each of which `PreemptionReplayTest` showed: a watchdog that fires after the resumption was a
crash, so was one that uses `assert`, and the silent `abort` of a race was excused.

| option | result |
| --- | --- |
| more patterns for the text | A silent `abort` has no text. |
| suspensions of at most 100 ms | Most timers never fire in one. |
| a control without the other sessions' statements | A watchdog that needs a waiter passes it, and a race with a timer fails it. |
| **a control with the same steps and seed, and suspensions of at most 100 ms** | A watchdog needs the duration, and a race only an order. |

A race with a timer needs that timer in the short suspension, so up to 14 further controls move the last such suspension through its sleep in steps of 80 ms.
Memory faults and sanitizer reports need no control. Runs and replays apply the same rule, so a reduction cannot slip from a race to a watchdog.
A crash that needs two timers in one suspension is still excused. A target with a watchdog pays up to 15 replays for each run that it ends.

## Breakpoints

A target that checksums or copies its own code sees the breakpoints. The controls of the sandbox have none, so they passed, and the failure counted as a race.
Two more controls now replay the steps without suspensions, one with all breakpoints and one with none. Nothing else differs between them, so a failure of
only the first is the sandbox's, and the campaign continues natively. They run once for each signature of a build.

## Absence

A retest searched the locations of the suspended statement for 30 s, and then said `absent`. It now tries all of them, and is inconclusive after 10 minutes.
A plain access is a location only once it has been seen to race, which on a new build nothing had shown. One replay of the case now samples every access, 16
times in each step, before the first survey.
