package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.Syscall.CLONE;
import static isofarm.sandbox.linux.Syscall.GET_ROBUST_LIST;
import static isofarm.sandbox.linux.Syscall.PRCTL;
import static isofarm.sandbox.linux.Syscall.RT_TGSIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.SET_ROBUST_LIST;
import static isofarm.sandbox.linux.Syscall.SIGALTSTACK;
import static isofarm.sandbox.snapshot.InjectedCalls.requireCall;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ThreadContext;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.spin.Breakpoints;
import java.nio.ByteBuffer;
import java.util.List;

/** The kernel's state of one thread, which a fork does not copy. */
final class ThreadImage {
  private static final long CLONE_CHILD_CLEARTID = 0x200000;
  private static final int PR_SET_NAME = 15;
  private static final int PR_GET_NAME = 16;
  private static final int PR_GET_TID_ADDRESS = 40;
  private static final int SS_ONSTACK = 1;
  private static final int SS_DISABLE = 2;
  private static final int NAME_SIZE = 16;
  private static final int STACK_SIZE = 24;
  private static final long SCRATCH = SharedPage.SCRATCH_ADDRESS;

  final GuestThread thread;
  private final Tracee tracee;
  private final ThreadContext context;
  private final List<ByteBuffer> pendingSignals;
  private final ByteBuffer signalStack;
  private final ByteBuffer name;
  private final long clearedTidAddress;
  private final long robustListAddress;

  /** {@code thread} cannot run until {@link #applyContext}. */
  ThreadImage(GuestThread thread) {
    this.thread = thread;
    tracee = thread.tracee;
    context = new ThreadContext(tracee);
    pendingSignals = ThreadContext.listPendingSignals(tracee, false);
    requireCall(tracee, SIGALTSTACK, 0, SCRATCH);
    signalStack = tracee.memory.readStructure(SCRATCH, STACK_SIZE);
    signalStack.putInt(8, signalStack.getInt(8) & ~SS_ONSTACK);
    requireCall(tracee, PRCTL, PR_GET_NAME, SCRATCH);
    name = tracee.memory.readStructure(SCRATCH, NAME_SIZE);
    requireCall(tracee, PRCTL, PR_GET_TID_ADDRESS, SCRATCH);
    clearedTidAddress = tracee.memory.readLong(SCRATCH);
    requireCall(tracee, GET_ROBUST_LIST, 0, SCRATCH, SCRATCH + Long.BYTES);
    robustListAddress = tracee.memory.readLong(SCRATCH);
  }

  /** Creates the thread with a clone of {@code parent}. The namespace must allocate its id next. */
  void cloneThread(Tracee parent, long flags, ThreadImage leader) {
    long tid = requireCall(parent, CLONE, flags | CLONE_CHILD_CLEARTID, 0, 0, clearedTidAddress);
    tracee.adoptChild(parent);
    if (tid != thread.tid) {
      throw new SnapshotException(
          "a restored thread has the id " + tid + " instead of " + thread.tid);
    }
    if (robustListAddress != 0) {
      requireCall(tracee, SET_ROBUST_LIST, robustListAddress, 3 * Long.BYTES);
    }
    if ((signalStack.getInt(8) & SS_DISABLE) == 0) {
      requireCall(
          tracee, SIGALTSTACK, InjectedCalls.putBytes(tracee, Libc.getBytes(signalStack)), 0);
    }
    if (!name.equals(leader.name)) {
      requireCall(tracee, PRCTL, PR_SET_NAME, InjectedCalls.putBytes(tracee, Libc.getBytes(name)));
    }
    // Only a thread itself may queue a signal with the kernel's own codes.
    for (ByteBuffer signal : pendingSignals) {
      requireCall(
          tracee,
          RT_TGSIGQUEUEINFO,
          thread.process.pid,
          tid,
          signal.getInt(0),
          InjectedCalls.putBytes(tracee, Libc.getBytes(signal)));
    }
    Breakpoints.prepareThread(thread);
  }

  /** Puts the thread into its saved stop. */
  void applyContext() {
    context.applyContext(tracee, SharedPage.SYSCALL_ADDRESS);
  }
}
