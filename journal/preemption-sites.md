# Where the sandbox can suspend a thread

## Problem

Real databases have no pause points, and switching threads only at system calls found none of eight races of a C++ engine in a prototype. The sandbox needs
sites inside the target's code, whose observation does not change the execution. [preemption-search.md](preemption-search.md) has the search and its results.

## Decisions

| part | choice | reason |
| --- | --- | --- |
| atomic instructions | breakpoints, found by decoding each function from its start | A function whose decoding misses its end gets no site, so no breakpoint replaces data. |
| passing a breakpoint | the thread executes a copy of the instruction, and jumps back | It saves the second stop of a single step. One copy serves all threads, because only one runs. |
| identity | an instruction with up to 16 frames, unwound by `.eh_frame` or Go's tables | All mutexes share the C library's instructions. |
| plain accesses | each is sampled a few times, and becomes a site if two threads touch one address without a common lock | A breakpoint at every access is too slow. On x86-64, atomic loads and stores are plain accesses too. |
| JVMs | an agent inserts a store before each shared access, to one of two words, of which one has a watchpoint | Compiled code has no stable address. The guest executes the same instructions whether or not a site is armed. |
| goroutines | `GOMAXPROCS=4`, unless the user sets it | A suspended goroutine keeps its processor. |
| lines and inlined frames | `addr2line`, or else the symbols | It reads DWARF and finds separate debug files. |
| priorities | under half of the seeds, a thread keeps one scheduling delay of up to 500 µs | That acts as PCT's priority, and bounds a thread's starvation. |

A resumed thread runs until it blocks. Before that rule, a thread that was suspended in an unlock could be overtaken by the one that it woke, which is a second
preemption that no step names. Under priorities two hits then lost the update instead of one, in different functions, and the tests were moved to a seed without
priorities. They run under four seeds again. The rule costs some lucky sightings: 7 of 19 runs of 3,000 operations sighted the unlocked compaction of
`race_server.cc`, against 9 of 14 without it.

## Costs

Stops per statement, from `PreemptionBenchmark` on one core of a loaded machine. A stop cost 24 µs at best, against 16 µs in C. Each target had the same trace
hash with and without armed points that never suspend. `GOMAXPROCS=4` adds 33 to 43% more stops on etcd and Badger.

| target | no sites | synchronization sites | all kinds |
| --- | --- | --- | --- |
| native engine | 1.5 | 20 | 32 to 40 |
| Badger | 8 | 23 | 78 |
| PostgreSQL | 1.5 | 46 | 146 to 168 |
| MariaDB | 4 | 91 | 775 |
| stand-in | 2.4 | 33 | 155 |
| H2 | 2.4 | 62 | 155 |

## Not measured

The gain of each kind of site, and of the priorities, by itself; the JVM races of the yardstick; the known races of PostgreSQL and SQLite; JNI
libraries. A JVM's locations have one frame, to which [a survey adds the callers](race-groups.md). Its array accesses and the JDK's own code are no sites.

## Replaced code, and class loaders

The sandbox does not trace `munmap`, so a binary's address can hold anything later. Comparing one byte before each breakpoint corrupted a buffer of lock prefixes
in a test, so 32 bytes are compared now. Reading `/proc/PID/maps` at each arming would be exact, but costs a read for every statement. Code that moves to
anonymous memory keeps its breakpoints, so a binary stays known while its first bytes are at its address.

A class loader of OSGi cannot see the agent, but must leave `java.*` to the boot loader. Its classes call a copy named `java.isofarm.JavaAgent`. The copy joins the
boot class path only when such a loader appears, because that ends the sharing of application classes.
