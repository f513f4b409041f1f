package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Registers.ORIG_RAX;
import static isofarm.sandbox.time.Nanos.NO_DEADLINE;

import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.linux.Memory;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.schedule.Choices;
import isofarm.sandbox.schedule.Task;
import isofarm.sandbox.time.NodeClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A traced thread, and the state of its pending system call. */
public final class GuestThread extends Task {
  public final GuestProcess process;
  public final Tracee tracee;
  public final Memory memory;

  /** The thread id in the instance's namespace. */
  public final int tid;

  /** The processors that sched_setaffinity has allowed. At least one of them exists. */
  public long affinityMask = -1L;

  /** The thread has entered a system call that has no result yet. */
  public boolean hasPendingCall;

  /** The pending call has blocked before. The following fields last until it returns. */
  public boolean isRetry;

  /** The monotonic time at which the pending call times out. */
  public long deadline = NO_DEADLINE;

  /** The signal mask argument of a pending ppoll, pselect6, epoll_pwait or rt_sigsuspend. */
  public long temporaryMaskAddress;

  /** The progress of a pending call that blocks until it has transferred everything. */
  public long transferredByteCount;

  /** The process whose lock a pending F_SETLKW waits for; 0 for none. */
  public int lockOwnerPid;

  /** The thread waits for the child of its vfork. No signal ends that wait. */
  public boolean isInVfork;

  /**
   * The stream socket that the thread has last used, or that epoll has last reported to it first.
   */
  public int lastDescriptor = -1;

  /** Hashes of the registers at the yield points that were passed since the last other call. */
  public final Set<Integer> spinStates = new HashSet<>();

  /** Whether the loop of {@link #spinStates} is known to be no computation. */
  public boolean isInEndlessLoop;

  /** The virtual duration of the thread's intercepted calls. Waiting does not count. */
  public long cpuTime;

  public boolean servesClient;

  /** The word whose stores stop this thread; 0 for none. */
  public long watchedAddress;

  /** The signals that are directed at this thread. */
  long pendingSignals;

  @Nullable MemoryFault latestFault;

  /** The handlers that started after that of {@link #latestFault}, and have not returned. */
  int nestedHandlerCount;

  boolean isWallDeadline;

  /** The identity for keyed choices: the node, its start, and the path in the tree of threads. */
  private final long key;

  private int childCount;
  private boolean isSleeping;
  private @Nullable StateFile stateFile;

  GuestThread(GuestProcess process, Tracee tracee, int tid, long key) {
    super(process.node.group, process.node.choices.createSource(key));
    this.process = process;
    this.tracee = tracee;
    this.tid = tid;
    this.key = key;
    memory = tracee.memory;
  }

  /** Called at a seccomp stop. */
  public void startCall() {
    hasPendingCall = true;
    isRetry = false;
    deadline = NO_DEADLINE;
    isWallDeadline = false;
    temporaryMaskAddress = 0;
    transferredByteCount = 0;
    lockOwnerPid = 0;
  }

  /** Called at rt_sigreturn, after which a stale signal frame can remain on the stack. */
  public void recordHandlerReturn() {
    if (nestedHandlerCount > 0) {
      nestedHandlerCount--;
    } else {
      latestFault = null;
    }
  }

  /**
   * Called at any other system call. A handler that leaves by siglongjmp makes no rt_sigreturn, and
   * with SA_NODEFER no mask shows its end. A deeper stack could later contain its stale frame.
   */
  public void clearAbandonedFault() {
    if (latestFault != null
        && !latestFault.isDeferred()
        && nestedHandlerCount == 0
        && !latestFault.isBeingHandled(tracee)) {
      latestFault = null;
    }
  }

  /** Returns the address of the signal frame of a fault whose handler has SA_NODEFER, or 0. */
  public long findUndeferredFaultFrame() {
    return latestFault == null || latestFault.isDeferred()
        ? 0
        : latestFault.findSignalFrame(tracee);
  }

  public long getCallNumber() {
    return tracee.registers.getValue(ORIG_RAX);
  }

  public boolean isInCall(Syscall call) {
    return getCallNumber() == call.number;
  }

  public long getArgument(int index) {
    return tracee.registers.getArgument(index);
  }

  public int getIntArgument(int index) {
    return (int) getArgument(index);
  }

  /** Returns the emulated file whose descriptor is the first argument. */
  public @Nullable VirtualFile findFile() {
    return process.descriptors.findFile(getIntArgument(0));
  }

  /** Lets the kernel execute the pending call, which must not block. At most once for a call. */
  public long executeCall() {
    return tracee.executeCall();
  }

  /** Lets the kernel execute another call in this thread. */
  public long executeCall(Syscall call, long... arguments) {
    return tracee.executeCall(SharedPage.SYSCALL_ADDRESS, call, arguments);
  }

  /**
   * Resizing the private futex hash, which clone does, keeps the address space alive for a real
   * time. A killed process would then keep the flock of a mapped file. Old kernels have no hash.
   */
  public void disablePrivateFutexHash() {
    executeCall(Syscall.PRCTL, 78 /* PR_FUTEX_HASH */, 1 /* PR_FUTEX_HASH_SET_SLOTS */, 0, 0, 0);
  }

  /** Returns the monotonic time. */
  public long getTime() {
    return process.node.clock.monotonic.getTime();
  }

  public void setTimeout(long duration) {
    deadline = getTime() + duration;
  }

  /** Makes the pending call time out when the clock {@code clockId} shows {@code value}. */
  public void setDeadline(int clockId, long value) {
    setTimeout(value - process.node.clock.getValue(clockId));
    isWallDeadline = NodeClock.isWallClock(clockId);
  }

  public boolean isTimedOut() {
    return getTime() >= deadline;
  }

  /** Returns the guest path of a file that shows the current state of this thread. */
  public synchronized Path getStateFile(InitProcess init) throws IOException {
    if (stateFile == null) {
      stateFile = new StateFile(init, tid);
      setSleeping(isSleeping);
    }
    return stateFile.guestPath;
  }

  /** Synchronized, because a write of the caller may wake a thread while the sandbox is closed. */
  @Override
  protected synchronized void setSleeping(boolean isSleeping) {
    this.isSleeping = isSleeping;
    if (stateFile != null) {
      stateFile.setState(isSleeping ? 'S' : 'R');
    }
  }

  /** Follows the restore of a snapshot, and precedes {@link #remapStateFile}. */
  public synchronized void forgetStateMapping() {
    if (stateFile != null) {
      stateFile.forgetMapping();
    }
  }

  public synchronized void remapStateFile() throws IOException {
    if (stateFile != null) {
      stateFile.remapFile();
    }
  }

  synchronized void deleteStateFile() {
    StateFile file = stateFile;
    stateFile = null;
    if (file != null) {
      file.deleteFile();
    }
  }

  long createChildKey() {
    return Choices.combineKeys(key, childCount++);
  }

  /** Returns the processor on which the thread appears to run. */
  public int getProcessor() {
    return Long.numberOfTrailingZeros(affinityMask);
  }
}
