# Learning yield points

## Problem

With one running thread, a loop that waits for another thread without a system call never ends. The prototype found such loops at a real
time and printed addresses, which the user passed to the next run. They worked only in the main program.

## Decision

The sandbox inserts the point at once and continues, so one run learns all of its points. `getLearnedYieldPoints` then marks the run as
not reproducible, and `runReproducibly` repeats it. Ending the run at the first point would be simpler, but costs one start for each.
MySQL 9.6 needs two points and MongoDB 8 one. PostgreSQL, MariaDB, etcd, Badger, RocksDB and the stand-in need none with one CPU.

A point is a file name and an offset, applied whenever code is mapped, so it works in shared libraries. An int3 in generated code could be
overwritten or arrive too early, so such a point uses a debug register, of which there are four.

## Keeping the probe invisible

A watchdog thread sends SIGSTOP after user CPU time, not after real time, so a busy machine causes no probe. The probe can still arrive
just after the thread has stopped at a call. Left pending, it would make `fork` restart, which adds an event to the trace. The tracer knows
that a probe was sent, rewinds the call, takes the signal and enters the call again. A single step also resets a blocked SIGTRAP, so the
mask is opened around it.

## A wrong guess

I first assumed that a needless yield point costs only time. It does not: each hit takes virtual time, so a finite computation of 10^8
iterations would exceed every timeout and become a reproducible false hang. A test with such a loop showed it. A spin repeats its registers
and a computation does not, so 20,000 distinct states at yield points without another call now end the run as unsupported. That is 0.4
virtual seconds. The price is that a long spin with a counter, and a target's endless loop with changing registers, are inconclusive
instead of being waited for.

With that guard, the limit for a loop without PAUSE or a register cycle went from 100 probes (12 s in a test) to 30.

A loop that reads the clock yields after 2,000 reads, and one with `rdtsc` after 200. Both are counts, so they need no point.
