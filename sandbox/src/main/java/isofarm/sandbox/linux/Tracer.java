package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Errno.EINTR;
import static isofarm.sandbox.linux.Syscall.PTRACE;
import static isofarm.sandbox.linux.Syscall.RT_SIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.RT_TGSIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.WAIT4;

import isofarm.sandbox.error.SandboxException;
import java.nio.ByteBuffer;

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

  /** Waits for all children and tracees of this thread, which must have been killed. */
  public void reapTracees() {
    watchdog.stopThread();
    while (true) {
      long tid = Libc.callKernel(WAIT4, -1, controlAddress, WAIT_ALL | WAIT_OWN_THREAD, 0);
      if (tid > 0 && !WaitStatus.isTermination(control.getInt(0))) {
        Libc.callKernel(PTRACE, Tracee.PTRACE_CONT, tid, 0, 0);
      } else if (tid < 0 && tid != -EINTR) {
        return;
      }
    }
  }
}
