package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Errno.EINTR;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Syscall.PTRACE;
import static isofarm.sandbox.linux.Syscall.RT_SIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.RT_TGSIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.TKILL;
import static isofarm.sandbox.linux.Syscall.WAIT4;

import isofarm.sandbox.error.SandboxException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The buffers and the watchdog that all tracees of one tracer thread share. */
public final class Tracer {
  /** The most bytes that one memory access transfers. */
  public static final int BUFFER_SIZE = 1 << 18;

  static final int WAIT_ALL = 0x40000000;
  private static final int WAIT_OWN_THREAD = 0x20000000;

  final ByteBuffer data = Libc.allocateBuffer(BUFFER_SIZE);
  final long dataAddress = Libc.getAddress(data);
  final ByteBuffer control = Libc.allocateBuffer(128);
  final long controlAddress = Libc.getAddress(control);
  final Registers callRegisters = new Registers();
  final Watchdog watchdog = new Watchdog();

  /** The threads that have not been reaped, the oldest first. */
  final Set<Integer> liveTids = new LinkedHashSet<>();

  long stopCount;

  public long getStopCount() {
    return stopCount;
  }

  /** Queues {@code signal} with a siginfo_t. {@code hostTid} 0 addresses the whole process. */
  public void queueSignal(int hostPid, int hostTid, int signal, ByteBuffer information) {
    control.put(0, information, 0, information.capacity());
    long result =
        hostTid == 0
            ? Libc.callKernel(RT_SIGQUEUEINFO, hostPid, signal, controlAddress, 0)
            : Libc.callKernel(RT_TGSIGQUEUEINFO, hostPid, hostTid, signal, controlAddress);
    if (result < 0) {
      throw new SandboxException("cannot queue signal " + signal + ": errno " + -result);
    }
  }

  /** Returns the threads that have not been reaped. */
  public List<Integer> listTracees() {
    return List.copyOf(liveTids);
  }

  /** Kills all tracees and waits for them: the first one last, because it reaps the second. */
  public void killTracees() {
    watchdog.stopThread();
    List<Integer> tids = List.copyOf(liveTids);
    if (!tids.isEmpty()) {
      tids.subList(1, tids.size()).forEach(Tracer::killTracee);
      reapTracees(1);
      killTracee(tids.get(0));
      reapTracees(0);
    }
  }

  private static void killTracee(int tid) {
    Libc.callKernel(TKILL, tid, SIGKILL, 0, 0);
    // SIGKILL does not end the stop of a thread that is already exiting.
    Libc.callKernel(PTRACE, Tracee.PTRACE_CONT, tid, 0, 0);
  }

  private void reapTracees(int remainingCount) {
    while (liveTids.size() > remainingCount) {
      long tid = Libc.callKernel(WAIT4, -1, controlAddress, WAIT_ALL | WAIT_OWN_THREAD, 0);
      if (tid > 0 && !WaitStatus.isTermination(control.getInt(0))) {
        Libc.callKernel(PTRACE, Tracee.PTRACE_CONT, tid, 0, 0);
      } else if (tid > 0) {
        liveTids.remove((int) tid);
      } else if (tid != -EINTR) {
        return;
      }
    }
  }
}
