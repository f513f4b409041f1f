package isofarm.sandbox.guest;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.linux.Signals.SIGCHLD;
import static isofarm.sandbox.linux.Signals.SIGCONT;
import static isofarm.sandbox.linux.Signals.SIGRTMAX;
import static isofarm.sandbox.linux.Signals.SIGRTMIN;
import static isofarm.sandbox.linux.Signals.SIGURG;
import static isofarm.sandbox.linux.Signals.SIGWINCH;
import static isofarm.sandbox.linux.Syscall.KILL;
import static isofarm.sandbox.linux.Syscall.TGKILL;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.WaitStatus;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.schedule.WaitQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the kernel's signal state of one process. The kernel queues and delivers the signals;
 * the copy serves only to end emulated waits.
 */
public final class ProcessSignals {
  /** A struct sigaction of the kernel. */
  public record Action(long handler, long flags, long restorer, long mask) {
    static final Action DEFAULT = new Action(SIG_DFL, 0, 0, 0);

    public boolean hasHandler() {
      return handler != SIG_DFL && handler != SIG_IGN;
    }

    public boolean restartsCalls() {
      return (flags & SA_RESTART) != 0;
    }
  }

  private static final long SIG_DFL = 0;
  private static final long SIG_IGN = 1;
  private static final long SA_NOCLDWAIT = 2;
  private static final long SA_RESTART = 0x10000000;
  private static final long SA_NODEFER = 0x40000000;
  private static final long SA_RESETHAND = 0x80000000L;
  private static final Set<Integer> IGNORED_BY_DEFAULT = Set.of(SIGCHLD, SIGCONT, SIGURG, SIGWINCH);

  /** The threads in rt_sigtimedwait. */
  public final WaitQueue waiters = new WaitQueue();

  final List<SignalFile> files = new ArrayList<>();
  private final GuestProcess process;
  private final Action[] actions = new Action[SIGRTMAX + 1];

  private long pendingSignals;

  /** The siginfo_t of a pending SIGCHLD for a restored child. Only the kernel can queue one. */
  private byte @Nullable [] childInformation;

  ProcessSignals(GuestProcess process, @Nullable ProcessSignals inherited) {
    this.process = process;
    Arrays.setAll(
        actions, signal -> inherited == null ? Action.DEFAULT : inherited.actions[signal]);
  }

  public Action getAction(int signal) {
    return actions[signal];
  }

  public void setAction(int signal, Action action) {
    actions[signal] = action;
    if (isIgnored(signal)) {
      pendingSignals &= ~Signals.getBit(signal);
      process.threads.forEach(thread -> thread.pendingSignals &= ~Signals.getBit(signal));
    }
  }

  void resetHandlers() {
    Arrays.setAll(
        actions, signal -> actions[signal].hasHandler() ? Action.DEFAULT : actions[signal]);
  }

  /** Returns the signals that are pending for {@code thread}, blocked or not. */
  public long getPendingSignals(GuestThread thread) {
    return pendingSignals | thread.pendingSignals;
  }

  public void sendSignal(int signal) {
    Libc.callKernel(KILL, process.hostPid, signal, 0, 0);
    recordSignal(signal);
  }

  public void sendSignal(GuestThread thread, int signal) {
    Libc.callKernel(TGKILL, process.hostPid, thread.tracee.hostTid, signal, 0);
    recordSignal(thread, signal);
  }

  /** Records a signal that the kernel has queued for the process. */
  public void recordSignal(int signal) {
    pendingSignals |= Signals.getBit(signal);
    notifyWaiters();
    // Any thread that does not block the signal may take it. A woken thread that finds none left
    // blocks again, so waking all is as correct as it is simple.
    process.threads.forEach(this::wakeReceiver);
  }

  /** Records a signal that the kernel has queued for {@code thread}. */
  public void recordSignal(GuestThread thread, int signal) {
    thread.pendingSignals |= Signals.getBit(signal);
    notifyWaiters();
    wakeReceiver(thread);
  }

  void recordChildExit(GuestProcess child, int status) {
    if (actions[SIGCHLD].handler() == SIG_IGN) {
      return;
    } else if (child.isRestored) {
      if ((actions[SIGCHLD].flags() & SA_NOCLDWAIT) == 0) {
        process.exitedChildren.put(child, status);
      }
      if ((pendingSignals & Signals.getBit(SIGCHLD)) == 0) {
        childInformation =
            WaitStatus.encodeInformation(child.pid, InitProcess.GUEST_USER_ID, status);
      }
      Libc.callKernel(KILL, process.hostPid, SIGCHLD, 0, 0);
    }
    recordSignal(SIGCHLD);
  }

  /** Records that the kernel has removed {@code signal} from the queues of {@code thread}. */
  public void recordRemoval(GuestThread thread, int signal) {
    process.timerSignals.values().forEach(timer -> timer.recordRemoval(signal));
    childInformation = signal == SIGCHLD ? null : childInformation;
    if (signal >= SIGRTMIN) {
      // Several instances of a real-time signal may be queued.
      thread.pendingSignals = ProcFiles.readSignalSet(thread.tracee.hostTid, "SigPnd");
      pendingSignals = ProcFiles.readSignalSet(thread.tracee.hostTid, "ShdPnd");
    } else if ((thread.pendingSignals & Signals.getBit(signal)) != 0) {
      thread.pendingSignals &= ~Signals.getBit(signal);
    } else {
      pendingSignals &= ~Signals.getBit(signal);
    }
  }

  /** Records a signal-delivery stop. */
  public void recordDelivery(GuestThread thread, int signal) {
    if (signal == SIGCHLD && childInformation != null) {
      thread.tracee.setSignalInformation(childInformation);
    }
    recordRemoval(thread, signal);
    if (process.timerSignals.values().stream().anyMatch(timer -> timer.getOverrunCount() > 0)) {
      ByteBuffer information = thread.tracee.readSignalInformation();
      TimerSignal.putOverrunCount(process, information);
      thread.tracee.setSignalInformation(Libc.getBytes(information));
    }
    // The handler of a memory fault can end with an abort.
    if (Signals.isMemoryFault(signal)
        || (signal == Signals.SIGABRT
            && (thread.latestFault == null || !thread.latestFault.isBeingHandled(thread.tracee)))) {
      thread.latestFault =
          MemoryFault.fromRegisters(
              signal, (actions[signal].flags() & SA_NODEFER) == 0, thread.tracee);
      thread.nestedHandlerCount = 0;
    } else if (actions[signal].hasHandler()) {
      thread.nestedHandlerCount++;
    }
    if (actions[signal].hasHandler() && (actions[signal].flags() & SA_RESETHAND) != 0) {
      actions[signal] = Action.DEFAULT;
    }
  }

  /** Returns a signal that interrupts a wait of {@code thread}, or 0. */
  public int findDeliverableSignal(GuestThread thread) {
    long signals = getPendingSignals(thread);
    if (signals != 0) {
      signals &=
          thread.hasPendingCall && thread.temporaryMaskAddress != 0
              ? ~thread.memory.readLong(thread.temporaryMaskAddress)
              : ~thread.tracee.getSignalMask();
    }
    for (; signals != 0; signals &= signals - 1) {
      int signal = Long.numberOfTrailingZeros(signals) + 1;
      if (!isIgnored(signal)) {
        return signal;
      }
    }
    return 0;
  }

  private void notifyWaiters() {
    waiters.wakeTasks();
    files.forEach(file -> file.notifyWaiters(POLLIN));
  }

  private void wakeReceiver(GuestThread thread) {
    if (!thread.isInVfork && findDeliverableSignal(thread) != 0) {
      thread.wakeTask();
    }
  }

  private boolean isIgnored(int signal) {
    long handler = actions[signal].handler();
    return handler == SIG_IGN || (handler == SIG_DFL && IGNORED_BY_DEFAULT.contains(signal));
  }
}
