package isofarm.sandbox.guest;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The signal of one timer of timer_create. */
public final class TimerSignal {
  private static final int SI_TIMER = -2;
  public static final int SIGINFO_SIZE = 128;

  // Offsets in a siginfo_t.
  private static final int CODE_OFFSET = 8;
  private static final int TIMER_ID_OFFSET = 16;
  private static final int OVERRUN_OFFSET = 20;

  private final Tracer tracer;
  private final GuestProcess process;
  private final @Nullable GuestThread receiver;
  private final int signal;
  private final ByteBuffer information;

  /** Whether the signal of an expiration has been queued, and not yet removed. */
  private boolean isQueued;

  /** The expirations since the signal was queued. */
  private int pendingOverrunCount;

  /** That of the signal that was last removed. */
  private int overrunCount;

  /** A {@code receiver} of null stands for the whole process. */
  public TimerSignal(
      Tracer tracer,
      GuestProcess process,
      @Nullable GuestThread receiver,
      int signal,
      int timerId,
      long value) {
    this.tracer = tracer;
    this.process = process;
    this.receiver = receiver;
    this.signal = signal;
    information =
        Libc.createStructure(SIGINFO_SIZE)
            .putInt(0, signal)
            .putInt(CODE_OFFSET, SI_TIMER)
            .putInt(TIMER_ID_OFFSET, timerId)
            .putLong(24, value);
  }

  public int getOverrunCount() {
    return overrunCount;
  }

  /** Called when the kernel has removed an instance of {@code removedSignal} from a queue. */
  void recordRemoval(int removedSignal) {
    if (isQueued && removedSignal == signal) {
      isQueued = false;
      overrunCount = pendingOverrunCount;
    }
  }

  /**
   * Stores the overrun count in {@code information}, the siginfo_t of a signal that has just been
   * removed, if that is the signal of a timer of {@code process}.
   */
  public static void putOverrunCount(GuestProcess process, ByteBuffer information) {
    TimerSignal timer = process.timerSignals.get(information.getInt(TIMER_ID_OFFSET));
    if (timer != null && information.getInt(CODE_OFFSET) == SI_TIMER) {
      information.putInt(OVERRUN_OFFSET, timer.overrunCount);
    }
  }

  /** Only counts an overrun if the signal of an earlier expiration is still pending. */
  public void queueSignal() {
    ProcessSignals signals = process.signals;
    GuestThread thread = receiver == null ? process.threads.get(0) : receiver;
    if (!process.threads.contains(thread)) {
      return;
    } else if (isQueued && (signals.getPendingSignals(thread) & Signals.getBit(signal)) != 0) {
      pendingOverrunCount += pendingOverrunCount < Integer.MAX_VALUE ? 1 : 0;
      return;
    }
    isQueued = true;
    pendingOverrunCount = 0;
    tracer.queueSignal(
        process.hostPid, receiver == null ? 0 : receiver.tracee.hostTid, signal, information);
    if (receiver == null) {
      signals.recordSignal(signal);
    } else {
      signals.recordSignal(receiver, signal);
    }
  }
}
