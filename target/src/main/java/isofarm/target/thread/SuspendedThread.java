package isofarm.target.thread;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import isofarm.sandbox.core.CoreThread;
import isofarm.target.ThreadScheduler;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A thread of a target that ptrace(2) has stopped at whichever instruction it had reached, as a
 * preemption could. The thread that suspended it must resume it; if that one dies, the kernel does.
 */
public final class SuspendedThread implements ThreadScheduler.Suspension {
  private static final int PTRACE_PEEKUSER = 3;
  private static final int PTRACE_POKEUSER = 6;
  private static final int PTRACE_GETREGS = 12;
  private static final int PTRACE_GETFPREGS = 14;
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;
  private static final int WAIT_ALL = 0x40000000;
  private static final int EINTR = 4;
  private static final int STOPPED_STATUS = 0x7f;

  /** Makes the kernel restart a system call, or fail it with EINTR if a signal handler runs. */
  private static final int ERESTARTNOHAND = 514;

  // Offsets in user_regs_struct, and a system call number, on x86-64.
  private static final int RAX_OFFSET = 80;
  private static final int ORIG_RAX_OFFSET = 120;
  private static final int SYS_CLOSE = 3;

  private final int threadId;

  /** The signal whose delivery stopped the thread before the interrupt did, or 0. */
  private final int pendingSignal;

  private SuspendedThread(int threadId, int pendingSignal) {
    this.threadId = threadId;
    this.pendingSignal = pendingSignal;
  }

  /**
   * Suspends one of {@link ThreadActivity#listActiveThreads}. Returns null if it has exited, or if
   * the system does not permit tracing it, or has no known registers for restarting a system call.
   */
  public static @Nullable SuspendedThread suspendThread(int threadId) {
    return requestStop(threadId) ? awaitStop(threadId) : null;
  }

  /** Attaches to a thread. Only {@link #resumeThread} or the calling thread's end detaches it. */
  static boolean requestStop(int threadId) {
    if (!Platform.ARCH.equals("x86-64") || Libc.ptrace(PTRACE_SEIZE, threadId, 0, 0) != 0) {
      return false;
    }
    Libc.ptrace(PTRACE_INTERRUPT, threadId, 0, 0);
    return true;
  }

  /** Follows {@link #requestStop}. Returns null if the thread has exited. */
  static @Nullable SuspendedThread awaitStop(int threadId) {
    int status = awaitStatus(threadId);
    boolean isInterrupt = status >> 16 != 0;
    if (isInterrupt) {
      restartInterruptedCall(threadId);
    }
    return (status & 0xff) == STOPPED_STATUS
        ? new SuspendedThread(threadId, isInterrupt ? 0 : status >> 8)
        : null;
  }

  /**
   * A stop fails epoll_wait and reads with a timeout with EINTR, which a target without signal
   * handlers does not expect. An interrupted close has released its descriptor already.
   */
  private static void restartInterruptedCall(int threadId) {
    if (Libc.ptrace(PTRACE_PEEKUSER, threadId, RAX_OFFSET, 0) == -EINTR) {
      long callNumber = Libc.ptrace(PTRACE_PEEKUSER, threadId, ORIG_RAX_OFFSET, 0);
      if (callNumber >= 0 && callNumber != SYS_CLOSE) {
        Libc.ptrace(PTRACE_POKEUSER, threadId, RAX_OFFSET, -ERESTARTNOHAND);
      }
    }
  }

  private static int awaitStatus(int threadId) {
    int[] status = new int[1];
    while (Libc.waitpid(threadId, status, WAIT_ALL) < 0 && Native.getLastError() == EINTR) {
      // A signal handler of this process ran.
    }
    return status[0];
  }

  CoreThread readRegisters() {
    return new CoreThread(
        threadId,
        readStructure(PTRACE_GETREGS, CoreThread.REGISTERS_SIZE),
        readStructure(PTRACE_GETFPREGS, CoreThread.FLOAT_REGISTERS_SIZE));
  }

  private ByteBuffer readStructure(int request, int size) {
    ByteBuffer structure = ByteBuffer.allocateDirect(size);
    Libc.ptrace(
        request, threadId, 0, Pointer.nativeValue(Native.getDirectBufferPointer(structure)));
    return structure;
  }

  @Override
  public boolean isInUserCode() {
    return Libc.ptrace(PTRACE_PEEKUSER, threadId, ORIG_RAX_OFFSET, 0) < 0;
  }

  @Override
  public void resumeThread() {
    if (Libc.ptrace(PTRACE_DETACH, threadId, 0, pendingSignal) != 0) {
      // The thread was killed, and its process cannot exit until the tracer has reaped it.
      var unused = awaitStatus(threadId);
    }
  }
}
