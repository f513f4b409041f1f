package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.DETACHED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOMEM;
import static isofarm.sandbox.linux.Syscall.CAPSET;
import static isofarm.sandbox.linux.Syscall.CLONE;
import static isofarm.sandbox.linux.Syscall.EXECVE;
import static isofarm.sandbox.linux.Syscall.EXECVEAT;
import static isofarm.sandbox.linux.Syscall.EXIT;
import static isofarm.sandbox.linux.Syscall.EXIT_GROUP;
import static isofarm.sandbox.linux.Syscall.FORK;
import static isofarm.sandbox.linux.Syscall.GETGROUPS;
import static isofarm.sandbox.linux.Syscall.GETPGID;
import static isofarm.sandbox.linux.Syscall.GETPGRP;
import static isofarm.sandbox.linux.Syscall.GETPPID;
import static isofarm.sandbox.linux.Syscall.GETSID;
import static isofarm.sandbox.linux.Syscall.MEMFD_CREATE;
import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.PERSONALITY;
import static isofarm.sandbox.linux.Syscall.PRCTL;
import static isofarm.sandbox.linux.Syscall.RESTART_SYSCALL;
import static isofarm.sandbox.linux.Syscall.SETFSGID;
import static isofarm.sandbox.linux.Syscall.SETFSUID;
import static isofarm.sandbox.linux.Syscall.SETGID;
import static isofarm.sandbox.linux.Syscall.SETGROUPS;
import static isofarm.sandbox.linux.Syscall.SETPGID;
import static isofarm.sandbox.linux.Syscall.SETREGID;
import static isofarm.sandbox.linux.Syscall.SETRESGID;
import static isofarm.sandbox.linux.Syscall.SETRESUID;
import static isofarm.sandbox.linux.Syscall.SETREUID;
import static isofarm.sandbox.linux.Syscall.SETSID;
import static isofarm.sandbox.linux.Syscall.SETUID;
import static isofarm.sandbox.linux.Syscall.SHMAT;
import static isofarm.sandbox.linux.Syscall.VFORK;
import static isofarm.sandbox.time.Nanos.NO_DEADLINE;

import isofarm.sandbox.code.InstructionTraps;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.ProcessTable;
import isofarm.sandbox.jvm.EmbeddedJvm;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.preempt.Locations;
import isofarm.sandbox.spin.Breakpoints;
import java.nio.file.Path;

/** Threads, processes and their address spaces. */
final class ProcessCalls {
  private static final long CLONE_FILES = 0x400;
  private static final long CLONE_VFORK = 0x4000;
  private static final long CLONE_THREAD = 0x10000;

  /** CLONE_PARENT, CLONE_UNTRACED and the flags that create namespaces. */
  private static final long UNSUPPORTED_CLONE_FLAGS = 0x7e828000;

  private static final long CLONE_PIDFD = 0x1000;

  private static final int PR_SET_PDEATHSIG = 1;
  private static final int PR_SET_TSC = 26;
  private static final int PR_FUTEX_HASH = 78;
  private static final int PROT_EXEC = 4;
  private static final int MAP_SHARED = 1;

  private final Machine machine;
  private final ProcessTable processes;
  private final Breakpoints breakpoints;
  private final Locations locations;

  ProcessCalls(Machine machine, Breakpoints breakpoints, Locations locations) {
    this.machine = machine;
    this.locations = locations;
    this.breakpoints = breakpoints;
    processes = machine.processes;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(thread -> cloneThread(thread, thread.getArgument(0)), CLONE);
    table.addHandler(thread -> cloneThread(thread, 0), FORK);
    table.addHandler(thread -> cloneThread(thread, CLONE_VFORK), VFORK);
    table.addHandler(ProcessCalls::executeProgram, EXECVE, EXECVEAT);
    table.addHandler(this::exitThread, EXIT);
    table.addHandler(ProcessCalls::getParentPid, GETPPID);
    table.addHandler(thread -> thread.process.groupId, GETPGRP);
    table.addHandler(this::getGroupOrSession, GETPGID, GETSID);
    table.addHandler(thread -> setGroup(thread, 0, 0), SETSID);
    table.addHandler(
        thread -> setGroup(thread, thread.getIntArgument(0), thread.getIntArgument(1)), SETPGID);
    table.addHandler(ProcessCalls::controlProcess, PRCTL);
    table.addHandler(this::mapMemory, MMAP, SHMAT);
    table.addHandler(thread -> 0, GETGROUPS);
    table.addKernelCalls(
        EXIT_GROUP,
        MEMFD_CREATE,
        SETUID,
        SETGID,
        SETREUID,
        SETREGID,
        SETRESUID,
        SETRESGID,
        SETFSUID,
        SETFSGID,
        SETGROUPS,
        CAPSET,
        PERSONALITY,
        RESTART_SYSCALL);
  }

  private long cloneThread(GuestThread thread, long flags) {
    boolean isThread = (flags & CLONE_THREAD) != 0;
    if ((flags & CLONE_PIDFD) != 0) {
      return -EINVAL;
    } else if ((flags & UNSUPPORTED_CLONE_FLAGS) != 0 || isThread != ((flags & CLONE_FILES) != 0)) {
      throw new UnsupportedTargetException("clone with the flags 0x" + Long.toHexString(flags));
    }
    boolean isVfork = (flags & CLONE_VFORK) != 0;
    long result = isVfork ? thread.tracee.executeUntilChild() : thread.executeCall();
    if (result == -EAGAIN || result == -ENOMEM) {
      throw new SandboxException(
          "the host cannot create a thread or process: " + Libc.strerror((int) -result));
    } else if (result < 0) {
      return result;
    }
    GuestThread child = processes.addChild(thread, isThread);
    Breakpoints.prepareThread(child);
    if (!isVfork) {
      return result;
    }
    // The parent stays in its event stop; resumed, it would wait in the kernel for the child.
    child.process.vforkParent = thread;
    thread.isInVfork = true;
    machine.scheduler.blockTask(thread, NO_DEADLINE, false);
    return DETACHED;
  }

  private static long executeProgram(GuestThread thread) {
    if (thread.process.threads.size() > 1 || thread.tid != thread.process.pid) {
      throw new UnsupportedTargetException("execve in a process with several threads");
    }
    return PASS_THROUGH;
  }

  private long exitThread(GuestThread thread) {
    if (thread.process.threads.size() == 1) {
      return PASS_THROUGH;
    }
    processes.exitThread(thread);
    return DETACHED;
  }

  /** 0 stands for the caller in {@code pid}, and for that process's own id in {@code groupId}. */
  private long setGroup(GuestThread thread, int pid, int groupId) {
    long result = thread.executeCall();
    GuestProcess process = pid == 0 ? thread.process : processes.findProcess(pid);
    if (result >= 0 && process != null) {
      process.groupId = groupId == 0 ? process.pid : groupId;
      process.sessionId = thread.isInCall(SETSID) ? process.pid : process.sessionId;
    }
    return result;
  }

  private static long getParentPid(GuestThread thread) {
    GuestProcess parent = thread.process.parent;
    return parent != null && !parent.threads.isEmpty() ? parent.pid : thread.executeCall();
  }

  /** In the kernel, a restored process that leads no group has that of its template. */
  private long getGroupOrSession(GuestThread thread) {
    int pid = thread.getIntArgument(0);
    GuestProcess process = pid == 0 ? thread.process : processes.findProcess(pid);
    return process == null
        ? thread.executeCall()
        : thread.isInCall(GETSID) ? process.sessionId : process.groupId;
  }

  private static long controlProcess(GuestThread thread) {
    return switch (thread.getIntArgument(0)) {
      case PR_SET_PDEATHSIG -> {
        // The kernel's signal would bypass the copy of the pending sets.
        SignalCalls.requireSupportedSignal(thread.getIntArgument(1));
        thread.process.parentDeathSignal = thread.getIntArgument(1);
        yield 0;
      }
      case PR_SET_TSC, PR_FUTEX_HASH -> -EINVAL;
      default -> PASS_THROUGH;
    };
  }

  private long mapMemory(GuestThread thread) {
    thread.process.invalidateMappings();
    if (thread.isInCall(MMAP) && (thread.getIntArgument(3) & MAP_SHARED) != 0) {
      FileStatus.findStatus(PathArgument.fromDescriptor(thread, 4).getBaseLink(thread))
          .ifPresent(status -> machine.mappedInodes.add(status.inode()));
    }
    if (!thread.isInCall(MMAP)
        || (thread.getIntArgument(2) & PROT_EXEC) == 0
        || (thread.getIntArgument(3) & MAP_SHARED) != 0) {
      return PASS_THROUGH;
    }
    long result = thread.executeCall();
    if (!Errno.isError(result)) {
      Path file = ProcFiles.getPath(thread.tracee.hostTid, "fd/" + thread.getIntArgument(4));
      thread.process.forgetPatches(result, thread.getArgument(1));
      InstructionTraps.patchMapping(
          thread, file, result, thread.getArgument(1), thread.getArgument(5));
      EmbeddedJvm.prepareMapping(
          thread, file, result, thread.getArgument(1), thread.getArgument(5));
      locations.addMappedFile(file);

      breakpoints.updateProcess(thread.process);
      thread.process.codeVersion += thread.getIntArgument(4) >= 0 ? 1 : 0;
    }
    return result;
  }
}
