package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Registers.ORIG_RAX;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Signals.SIGSTOP;
import static isofarm.sandbox.linux.Syscall.TKILL;

import isofarm.sandbox.error.UnsupportedTargetException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Observes the tracee that the tracer waits for. It sends SIGSTOP, the <i>probe</i>, to one that
 * uses CPU time without a stop, and kills one that sleeps in the kernel, where nothing can wake it.
 * Neither criterion depends on the load of the machine.
 */
final class Watchdog {
  private static final long POLL_PERIOD_NANOS = 20_000_000;

  /** User time between two probes, in clock ticks of 10 ms. */
  private static final int PROBE_TICK_COUNT = 2;

  private static final int MAX_SLEEPING_POLL_COUNT = 250;

  private @Nullable Tracee tracee;
  private long intervalNumber;
  private boolean isProbeAllowed;
  private boolean isProbeSent;
  private volatile boolean isStopped;
  private volatile @Nullable String blockedCall;

  Watchdog() {
    Thread thread = new Thread(this::pollTracees, "sandbox-watchdog");
    thread.setDaemon(true);
    thread.start();
  }

  synchronized void startInterval(Tracee tracee, boolean isProbeAllowed) {
    this.tracee = tracee;
    this.isProbeAllowed = isProbeAllowed;
    isProbeSent = false;
    intervalNumber++;
  }

  /** Returns whether a probe was sent. None is sent afterwards. */
  synchronized boolean endInterval() {
    tracee = null;
    if (blockedCall != null) {
      throw new UnsupportedTargetException(blockedCall + " where it blocks in the kernel");
    }
    return isProbeSent;
  }

  void stopThread() {
    isStopped = true;
  }

  private void pollTracees() {
    long observedInterval = -1;
    long startTickCount = -1;
    int sleepingPollCount = 0;
    while (!isStopped) {
      LockSupport.parkNanos(POLL_PERIOD_NANOS);
      Tracee observed;
      synchronized (this) {
        observed = intervalNumber == observedInterval ? tracee : null;
        observedInterval = intervalNumber;
      }
      if (observed == null) {
        startTickCount = -1;
        sleepingPollCount = 0;
        continue;
      }
      try {
        ProcFiles.Statistics statistics = ProcFiles.readStatistics(observed.hostTid);
        startTickCount = startTickCount < 0 ? statistics.userTickCount() : startTickCount;
        sleepingPollCount = statistics.state() == 'S' ? sleepingPollCount + 1 : 0;
        if (statistics.userTickCount() - startTickCount >= PROBE_TICK_COUNT) {
          sendProbe(observedInterval);
        } else if (sleepingPollCount >= MAX_SLEEPING_POLL_COUNT) {
          killTracee(observedInterval);
        }
      } catch (UncheckedIOException e) {
        // The thread has exited since the interval was read.
        observedInterval = -1;
      }
    }
  }

  private synchronized void sendProbe(long observedInterval) {
    if (tracee != null && intervalNumber == observedInterval && isProbeAllowed && !isProbeSent) {
      isProbeSent = true;
      Libc.callKernel(TKILL, tracee.hostTid, SIGSTOP, 0, 0);
    }
  }

  private synchronized void killTracee(long observedInterval) {
    if (tracee != null && intervalNumber == observedInterval) {
      long number = tracee.registers.getValue(ORIG_RAX);
      blockedCall =
          "system call " + Objects.requireNonNullElse(Syscall.findByNumber(number), number);
      Libc.callKernel(TKILL, tracee.hostTid, SIGKILL, 0, 0);
    }
  }
}
