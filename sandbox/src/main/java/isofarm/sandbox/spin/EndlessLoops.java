package isofarm.sandbox.spin;

import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGSTOP;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.WaitStatus;
import isofarm.sandbox.time.Nanos;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Tells a spin with a counter from a long computation, whose yields would look like a hang. The
 * loop runs alone and without yield points. It is a spin if it outlasts a limit of CPU time. All
 * instances of one build share the results.
 */
public final class EndlessLoops {
  /** Takes every such loop for a computation. */
  public static final EndlessLoops UNTESTED = new EndlessLoops(Duration.ZERO, Duration.ZERO);

  /** The virtual time between two iterations of such a spin. */
  public static final long ITERATION_DELAY = 10 * Nanos.MILLISECOND;

  private final Duration maxCpuTime;
  private final Duration maxStartCpuTime;

  /** The name of the program and the address of each known spin. */
  private final Set<String> spins = ConcurrentHashMap.newKeySet();

  /** Each limit is the timeout after which a real machine would count as hung too. */
  public EndlessLoops(Duration maxCpuTime, Duration maxStartCpuTime) {
    this.maxStartCpuTime = maxStartCpuTime;
    this.maxCpuTime = maxCpuTime;
  }

  /**
   * Called when {@code thread} has passed a yield point in too many distinct states.
   *
   * @param handlesSignal returns whether it has handled a signal, so that the thread can continue
   * @throws UnsupportedTargetException if the loop is a computation
   */
  public void requireSpin(
      GuestThread thread, IntPredicate handlesSignal, BooleanSupplier isCancelled) {
    if (thread.isInEndlessLoop) {
      return;
    }
    String program = ProcFiles.readProgramName(thread.tracee.hostTid);
    String spin = program + "+" + Long.toHexString(thread.tracee.registers.getValue(RIP));
    if (!spins.contains(spin)
        && (maxCpuTime.isZero() || !outlastsLimit(thread, handlesSignal, isCancelled))) {
      throw new UnsupportedTargetException(
          "a computation without system calls that neither ends nor repeats its state within seconds, in "
              + program);
    }
    spins.add(spin);
    thread.isInEndlessLoop = true;
  }

  private boolean outlastsLimit(
      GuestThread thread, IntPredicate handlesSignal, BooleanSupplier isCancelled) {
    Breakpoints.setEnabled(thread, false);
    Duration limit = thread.process.node.isStarting() ? maxStartCpuTime : maxCpuTime;
    long endTickCount = readTickCount(thread) + limit.toMillis() / ProcFiles.TICK_MILLIS;
    while (!isCancelled.getAsBoolean()) {
      int status = thread.tracee.resumeThread(0);
      if (WaitStatus.isTermination(status)
          || WaitStatus.getEvent(status) != WaitStatus.EVENT_NONE) {
        return false;
      }
      int signal = WaitStatus.getStopSignal(status);
      if (!handlesSignal.test(signal) && signal != SIGSTOP) {
        return false;
      } else if (signal == SIGSTOP && readTickCount(thread) >= endTickCount) {
        Breakpoints.setEnabled(thread, true);
        return true;
      }
    }
    return false;
  }

  private static long readTickCount(GuestThread thread) {
    return ProcFiles.readStatistics(thread.tracee.hostTid).userTickCount();
  }
}
