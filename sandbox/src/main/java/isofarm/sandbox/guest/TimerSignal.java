package isofarm.sandbox.guest;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The signal of one timer of timer_create. Overruns are not counted. */
public final class TimerSignal {
  private static final int SI_TIMER = -2;
  private static final int SIGINFO_SIZE = 128;

  private final Tracer tracer;
  private final GuestProcess process;
  private final @Nullable GuestThread receiver;
  private final int signal;
  private final ByteBuffer information;

  /** The number of removals of {@link #signal} when this timer last queued it. */
  private long removalCount = -1;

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
            .putInt(8, SI_TIMER)
            .putInt(16, timerId)
            .putLong(24, value);
  }

  /** Does nothing if the signal of the previous expiration is certainly still pending. */
  public void queueSignal() {
    ProcessSignals signals = process.signals;
    GuestThread thread = receiver == null ? process.threads.get(0) : receiver;
    boolean isPending = (signals.getPendingSignals(thread) & Signals.getBit(signal)) != 0;
    if (!process.threads.contains(thread)
        || (isPending && removalCount == signals.getRemovalCount(signal))) {
      return;
    }
    removalCount = signals.getRemovalCount(signal);
    tracer.queueSignal(
        process.hostPid, receiver == null ? 0 : receiver.tracee.hostTid, signal, information);
    if (receiver == null) {
      signals.recordSignal(signal);
    } else {
      signals.recordSignal(receiver, signal);
    }
  }
}
