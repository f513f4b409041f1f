# Socket calls without a stop

## Problem

After [the instruction patches](sandbox-instructions.md), the sandbox ran at about 0.4 of the native statement rate, and stops were the
cost. A trace shows the same pattern in PostgreSQL and MariaDB: wait, receive once or twice, send, receive `EAGAIN`, wait. Only the wait
needs the supervisor.

## Options

| option | why not |
| --- | --- |
| seccomp notification, half as costly as a stop in the prototype's measurement | cannot change registers or deliver signals, and keeps the context switches |
| kernel socket pairs for client connections, untraced by a range of descriptors | a blocking call would block in the kernel; `dup2` leaves the range |
| `SECCOMP_RET_TRAP` with a handler in the guest | needs a stack and an unblocked SIGSYS in every thread |
| replace `syscall; cmp` with a call, as rr does | writes to the red zone, and a blocked thread would have a frame that cannot be unwound |
| answer `EAGAIN` only when data has arrived | starves an event loop's other sockets |
| **replace the preceding `mov eax, NUMBER` with a jump** | chosen; none of the others was built |

The move is five bytes, like a jump, so no other instruction moves. The stub uses only `rax`, `rcx` and `r11`, which `syscall` destroys
anyway, and its slow path jumps back to the intact `syscall`. Since one thread runs at a time, the supervisor can copy the state of that
thread's last socket to the shared page before the resume, and apply the result after the next stop. No locking is needed.

Three limits keep it exact. The queue is published whole or not at all, because a short read tells an edge-triggered reader that it is
empty. There is one send for each resume, so messages keep their count. There is one `EAGAIN`, so a polling loop still stops. An invalid
buffer faults in the stub, and the supervisor then continues at the real call, which gives `EFAULT`.

## Gain of this change alone

One core, load average 150 to 190 on 32 cores, three runs each, alternating with native runs:

| target | stops a statement | ratio to native without | with |
| --- | --- | --- | --- |
| PostgreSQL 18 | 4.5 to 1.5 | 0.46, 0.49, 0.42 | 0.89, 0.95, 1.06 |
| MariaDB 10.11 | 7.5 to 3.5 | 0.54, 0.32, 0.44 | 0.51, 0.50, 0.47 |
| the stand-in, one JVM | 3.0 to 2.0 | 0.47, 0.64, 0.51 | 0.86, 0.38, 0.57 |

The native rate varied by a factor of three under that load. MariaDB's own rate went from 3,839, 3,819 and 5,328 to 8,202, 9,983 and
10,162. A ratio near 1 is possible because the sandbox has no kernel TCP. [sandbox-supervisor.md](sandbox-supervisor.md) has later figures.

## What remained

`read` is not redirected: glibc sets its number with the two-byte `xor eax, eax`. Go, musl and static programs have no patched site, and
neither does a C library that makes all cancellable calls through one function. They are only slower. Of MariaDB's 3.5 stops, about two are no
system call; its 100 patched instructions are the likely cause.

## A second round

Counts of each call and stop showed what remained. `Redirection` now replaces up to six bytes, if no jump of the function leads into them.

| change | stops a statement |
| --- | --- |
| `rdtsc` before `shl rdx, 32` reads the shared page, and traps only when its budget of reads has ended | MySQL 13.2 to 2.6 |
| glibc's `read`; the socket that epoll reports first is published; a private `FUTEX_WAKE` without a waiter returns at once | RocksDB 5.3 to 3.5 |
| Go's `write` and empty `read`; the kernel's timer slack of 50 µs for sleeps below 1 ms, which Go's monitor thread makes every 20 µs | etcd 168 to 104 |

Go's reads with data still stop, because only the stop shows which goroutine serves a client. A wake-up with a waiter still stops, because it is the
scheduling point at which the woken thread can overtake the waker. `fallocate` now reserves only its last byte: etcd's 64 MB took 23 ms at each start.
