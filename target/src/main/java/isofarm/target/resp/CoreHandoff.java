package isofarm.target.resp;

import java.util.concurrent.TimeUnit;

/**
 * Lets a server on the caller's core run, through {@code Thread.yield}. That is the cheapest wait,
 * but it costs a whole time slice if a third thread is runnable, so it is suspended after a slow
 * one (journal/quiescence.md).
 */
public final class CoreHandoff {
  private static final long SLOW_YIELD_NANOS = TimeUnit.MICROSECONDS.toNanos(700);

  /** Bounds the share of the time that slow yields can take. */
  private static final int SUSPENSION_FACTOR = 32;

  private long suspensionEndNanos = System.nanoTime();

  /** Yields and returns true, unless yielding is suspended. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding affects speed only.
  public boolean tryYield() {
    long startNanos = System.nanoTime();
    if (startNanos - suspensionEndNanos < 0) {
      return false;
    }
    Thread.yield();
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > SLOW_YIELD_NANOS) {
      suspensionEndNanos = startNanos + SUSPENSION_FACTOR * elapsedNanos;
    }
    return true;
  }
}
