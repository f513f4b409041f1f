# Core files of a replay

## Problem

A sandboxed case cannot be replayed under a debugger, because the supervisor is the tracer of each thread. A case with a preemption showed one stack, and no variable.

## Options

| option | judgement |
| --- | --- |
| Let the kernel dump the process | It ends the replay, and the file goes wherever `core_pattern` says, often to a service of the host. |
| `gcore` | It cannot attach to a traced thread, and users of lldb or Delve would need gdb. |
| A server for gdb's remote protocol | It allows stepping, but each debugger has its dialect, and a step changes the execution. |
| Write the ELF file from `/proc` and the registers that the tracer has | Chosen. One writer serves native and sandboxed processes. |

## Decisions

- **No code in the core.** The sandbox patches jumps and breakpoints into it. Without those pages, a debugger reads the original file. A suspended thread is always at an
  original address, since it has left the displaced copy of its instruction.
- **Binaries are copied** if they are temporary or exist only in the instance, as a bundle does at `/tmp/bundle`. The symbolic links of a library come with it, because the loader's list has its soname.
- **A shell is the parent of a native command.** The JDK's reaper takes the ptrace stop of a child's main thread for its exit, and that thread is the only one of an event loop.
- **A thread of its own traces native processes.** The first version hung on a write that `slow-disk` held. That thread sleeps interruptibly until `PTRACE_INTERRUPT` arrives, then
  uninterruptibly, and never stops. Only the tracer's end detaches it. Its stack and instruction pointers come from `/proc/TID/syscall`, so frames that need `rbp` are missing.
- **No extended registers.** Only `NT_PRFPREG` is written, since the layout of `NT_X86_XSTATE` differs between processors.

## Results

| target | mode | opened with | seen |
| --- | --- | --- | --- |
| the tests' C++ server | sandbox, during a preemption | gdb 13, lldb 14 | all 5 threads; the suspended one at the line that the case names |
| the same | native | gdb | all threads |
| Badger's shim | both | Delve | threads and goroutines |
| the stand-in | three sandboxed JVMs; a native one while paused, and with a held write | gdb | the threads' native frames |
| PostgreSQL 18 | native | gdb | about 30 cores in 1 s |

Zero pages are holes: the core of a JVM had 176 MB, and took 24 MB.
