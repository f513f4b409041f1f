# Patching rdtsc, cpuid and rdrand instead of trapping them

## Problem

`rdtsc` shows real time, `rdrand` real entropy, and `cpuid` the core. The prototype let the processor trap `rdtsc` (`PR_SET_TSC`), and
optionally `cpuid`, to hide RDRAND from RocksDB and MongoDB. With both on by default, PostgreSQL ran at 0.2 of its native rate, although it
executes neither in a statement. The cost is in the context switch: the tracer cannot have the traps, so the kernel writes CR4 and an
MSR twice for each stop, and in a virtual machine such writes are expensive.

## Options

PostgreSQL 18, statements a second on one core of a busy virtual machine, two runs each, all with 4.5 stops a statement:

| option | sandbox | ratio to native |
| --- | --- | --- |
| trap `rdtsc` and `cpuid` | 2,852, 2,852 | 0.20, 0.19 |
| trap only `rdtsc` (leaves RDRAND visible) | 4,604, 4,751 | 0.34, 0.34 |
| trap nothing (not deterministic) | 7,410, 7,347 | 0.48, 0.48 |
| patch the instructions (chosen) | 6,779, 6,652 | 0.41, 0.39 |

The last row was measured some minutes later, under another load. MariaDB went from 1,600 to 4,770, and the stand-in from 5,300 to 12,200.
My first guess was that only CPUID faulting was expensive, as the prototype's notes said; the `rdtsc` trap cost as much.

Rejected without a build: giving the tracer the same traps, since the JVM executes both instructions on any thread; and learning the
sites in a trapped run, since a site on a rare path would silently read the real counter.

## The patch

A two-byte pattern occurs every 64 KiB in random data, and OpenSSL keeps tables in `.text`. Patching one would corrupt a constant and give
wrong results. So a site must lie in a function of `.eh_frame` that decodes from its start exactly to its end. Go has no such table and no
data in `.text`, so that section counts as one function. The counts equal those of `objdump -d` for ld.so (58), libc, libstdc++, libjvm,
etcd, Badger, PostgreSQL, MariaDB (100), MySQL and MongoDB (957). For libcrypto there are 16 against 19; the other three lie far from its
cpuid routines, probably in tables, and I did not examine them. A scan takes 20 to 640 ms, once for each file and JVM.

This also works on processors without CPUID faulting, and emulates `rdrand` for a program that does not ask `cpuid` first.

It misses generated code, code without an unwind table, and code that is made executable by `mprotect`. The trace hash then differs, so the
miss is visible. `SandboxOptions.withHardwareTraps` adds the processor's traps for such a target, at the price above.

A trap while its signal is blocked makes the kernel reset the handler, which would later crash a JVM or Go. The supervisor restores it.
