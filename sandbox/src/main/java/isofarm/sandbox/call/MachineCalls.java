package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.EPERM;
import static isofarm.sandbox.linux.Syscall.GETCPU;
import static isofarm.sandbox.linux.Syscall.GETPRIORITY;
import static isofarm.sandbox.linux.Syscall.GETRANDOM;
import static isofarm.sandbox.linux.Syscall.GETRUSAGE;
import static isofarm.sandbox.linux.Syscall.IOPRIO_GET;
import static isofarm.sandbox.linux.Syscall.IOPRIO_SET;
import static isofarm.sandbox.linux.Syscall.MINCORE;
import static isofarm.sandbox.linux.Syscall.PRLIMIT64;
import static isofarm.sandbox.linux.Syscall.SCHED_GETAFFINITY;
import static isofarm.sandbox.linux.Syscall.SCHED_GETPARAM;
import static isofarm.sandbox.linux.Syscall.SCHED_GETSCHEDULER;
import static isofarm.sandbox.linux.Syscall.SCHED_GET_PRIORITY_MAX;
import static isofarm.sandbox.linux.Syscall.SCHED_GET_PRIORITY_MIN;
import static isofarm.sandbox.linux.Syscall.SCHED_SETAFFINITY;
import static isofarm.sandbox.linux.Syscall.SCHED_SETPARAM;
import static isofarm.sandbox.linux.Syscall.SCHED_SETSCHEDULER;
import static isofarm.sandbox.linux.Syscall.SCHED_YIELD;
import static isofarm.sandbox.linux.Syscall.SETPRIORITY;
import static isofarm.sandbox.linux.Syscall.SETRLIMIT;
import static isofarm.sandbox.linux.Syscall.SYSINFO;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Tracer;
import isofarm.sandbox.namespace.InitProcess;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** The calls that describe the machine or a process's share of it. They give fixed answers. */
final class MachineCalls {
  static final long MEMORY_SIZE = 8L << 30;
  static final int RUSAGE_SIZE = 144;
  private static final int SYSINFO_SIZE = 112;
  private static final int DEFAULT_PRIORITY = 20;

  private final Machine machine;

  MachineCalls(Machine machine) {
    this.machine = machine;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(MachineCalls::getRandomBytes, GETRANDOM);
    table.addHandler(this::getAffinity, SCHED_GETAFFINITY);
    table.addHandler(this::setAffinity, SCHED_SETAFFINITY);
    table.addHandler(MachineCalls::getSystemInformation, SYSINFO);
    table.addHandler(thread -> writeZeros(thread, 1, RUSAGE_SIZE), GETRUSAGE);
    table.addHandler(MachineCalls::getProcessor, GETCPU);
    table.addHandler(thread -> writeZeros(thread, 1, 4), SCHED_GETPARAM);
    table.addHandler(MachineCalls::getResidentPages, MINCORE);
    table.addHandler(thread -> DEFAULT_PRIORITY, GETPRIORITY);
    table.addHandler(
        thread -> 0,
        SCHED_YIELD,
        SETPRIORITY,
        SCHED_SETSCHEDULER,
        SCHED_GETSCHEDULER,
        SCHED_SETPARAM,
        IOPRIO_SET,
        IOPRIO_GET);
    table.addKernelCalls(SCHED_GET_PRIORITY_MAX, SCHED_GET_PRIORITY_MIN);
    table.addHandler(thread -> exchangeLimit(thread, thread.getIntArgument(0)), SETRLIMIT);
    table.addHandler(thread -> exchangeLimit(thread, thread.getIntArgument(1)), PRLIMIT64);
  }

  /**
   * The sandbox has lowered two hard limits, so a call that exceeds them sets the highest limits
   * that it can, and succeeds.
   */
  private static long exchangeLimit(GuestThread thread, int resource) {
    long result = thread.executeCall();
    if (result != -EPERM
        || (resource != InitProcess.RLIMIT_CORE && resource != InitProcess.RLIMIT_NOFILE)) {
      return result;
    }
    boolean hasPid = thread.isInCall(PRLIMIT64);
    long pid = hasPid ? thread.getArgument(0) : 0;
    long softLimit = thread.memory.readLong(thread.getArgument(hasPid ? 2 : 1));
    long address = SharedPage.SCRATCH_ADDRESS;
    thread.executeCall(PRLIMIT64, pid, resource, 0, address);
    long hardLimit = thread.memory.readLong(address + Long.BYTES);
    thread.memory.writeLongs(address, softLimit < 0 ? hardLimit : Math.min(softLimit, hardLimit));
    return thread.executeCall(
        PRLIMIT64, pid, resource, address, hasPid ? thread.getArgument(3) : 0);
  }

  private static long getRandomBytes(GuestThread thread) {
    int length = (int) Math.min(thread.getArgument(1) & Long.MAX_VALUE, Tracer.BUFFER_SIZE);
    thread.memory.writeBytes(thread.getArgument(0), thread.choices.generateBytes(length));
    return length;
  }

  private long getAffinity(GuestThread thread) {
    if (thread.getIntArgument(1) < Long.BYTES) {
      return -EINVAL;
    }
    thread.memory.writeLongs(
        thread.getArgument(2), findSubject(thread).affinityMask & getMachineMask());
    return Long.BYTES;
  }

  /** A mask that names only processors of the host succeeds without an effect. */
  private long setAffinity(GuestThread thread) {
    if (machine.cpuCount > 1 && thread.getIntArgument(1) >= Long.BYTES) {
      long mask = thread.memory.readLong(thread.getArgument(2)) & getMachineMask();
      if (mask != 0) {
        findSubject(thread).affinityMask = mask;
      }
    }
    return 0;
  }

  private long getMachineMask() {
    return -1L >>> (Long.SIZE - machine.cpuCount);
  }

  /** Returns the thread that the first argument names, or else {@code caller}. */
  private GuestThread findSubject(GuestThread caller) {
    return Objects.requireNonNullElse(
        machine.processes.findThread(caller.getIntArgument(0)), caller);
  }

  private static long getProcessor(GuestThread thread) {
    if (thread.getArgument(0) != 0) {
      thread.memory.writeInt(thread.getArgument(0), thread.getProcessor());
    }
    return writeZeros(thread, 1, Integer.BYTES);
  }

  private static long getSystemInformation(GuestThread thread) {
    ByteBuffer information =
        Libc.createStructure(SYSINFO_SIZE)
            .putLong(0, thread.process.node.clock.getUptime() / SECOND);
    information.putLong(32, MEMORY_SIZE).putLong(40, MEMORY_SIZE / 2).putInt(104, 1);
    thread.memory.writeBytes(thread.getArgument(0), Libc.getBytes(information));
    return 0;
  }

  /** Reports every mapped page as resident, since the page cache belongs to the host. */
  private static long getResidentPages(GuestThread thread) {
    long result = thread.executeCall();
    if (result == 0) {
      byte[] flags = new byte[(int) ((thread.getArgument(1) + 4095) / 4096)];
      Arrays.fill(flags, (byte) 1);
      thread.memory.writeBytes(thread.getArgument(2), flags);
    }
    return result;
  }

  private static long writeZeros(GuestThread thread, int argumentIndex, int length) {
    thread.memory.writeZeros(thread.getArgument(argumentIndex), length);
    return 0;
  }
}
