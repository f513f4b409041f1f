package isofarm.execution;

import isofarm.history.step.Verb;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long a statement may take before it counts as blocked: a multiple of the recent peak latency
 * of its verb, and at least a floor. The floor starts high, because waiting is free on a target
 * that never blocks. It falls as statements prove to have been blocked, and rises when one was only
 * slow.
 */
public final class AdaptiveTimeout {
  /** The floor halves down to this value. Below it, where guesses can be wrong, it falls slowly. */
  private static final long SAFE_FLOOR_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int INITIAL_FLOOR_DECAY_DIVISOR = 32;
  private static final int CAUTIOUS_FLOOR_DECAY_DIVISOR = 1024;
  private static final long MIN_FLOOR_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
  private static final long MAX_FLOOR_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

  private static final int LATENCY_FACTOR = 2;
  private static final int PEAK_DECAY_DIVISOR = 16;

  private final long[] peakNanosByVerb = new long[Verb.values().length];
  private long floorNanos = MAX_FLOOR_NANOS;
  private int floorDecayDivisor = INITIAL_FLOOR_DECAY_DIVISOR;

  private final long minDueReplyTimeoutNanos;

  private AdaptiveTimeout(Duration minDueReplyTimeout) {
    minDueReplyTimeoutNanos = minDueReplyTimeout.toNanos();
  }

  /** Returns a timeout for a new process, whose first statements can be slow. */
  public static AdaptiveTimeout forSingleRun() {
    return new AdaptiveTimeout(Duration.ofMillis(500));
  }

  /** Returns a timeout for successive replays on warm processes, most of which diverge. */
  public static AdaptiveTimeout forRepeatedReplays() {
    return new AdaptiveTimeout(Duration.ofMillis(20));
  }

  long getTimeoutNanos(Verb verb) {
    long peakNanos = peakNanosByVerb[verb.ordinal()];
    if (peakNanos == 0) {
      peakNanos = Arrays.stream(peakNanosByVerb).max().orElseThrow();
    }
    return Math.max(floorNanos, LATENCY_FACTOR * peakNanos);
  }

  /** Returns the timeout for a reply that a recording announces. It expires only on divergence. */
  long getDueReplyTimeoutNanos(Verb verb) {
    return Math.max(minDueReplyTimeoutNanos, 4 * getTimeoutNanos(verb));
  }

  void recordLatency(Verb verb, long latencyNanos) {
    long peakNanos = peakNanosByVerb[verb.ordinal()];
    peakNanosByVerb[verb.ordinal()] =
        Math.max(latencyNanos, peakNanos - peakNanos / PEAK_DECAY_DIVISOR);
  }

  /** Records a statement that timed out and replied right after a transaction ended. */
  void recordBlockedStatement() {
    floorNanos =
        floorNanos > SAFE_FLOOR_NANOS
            ? Math.max(floorNanos / 2, SAFE_FLOOR_NANOS)
            : Math.max(floorNanos - floorNanos / floorDecayDivisor, MIN_FLOOR_NANOS);
  }

  /** Records a blocked statement whose reply came after the wait for wake-ups had ended. */
  void recordLateWakeUp() {
    if (floorNanos < SAFE_FLOOR_NANOS) {
      floorNanos = Math.min(4 * floorNanos, SAFE_FLOOR_NANOS);
      floorDecayDivisor = CAUTIOUS_FLOOR_DECAY_DIVISOR;
    }
  }

  /**
   * Records a statement that timed out and replied although no transaction ended. Its latency is
   * not recorded, because it is a lock wait on a target that releases locks early.
   */
  void recordSlowStatement() {
    floorNanos = Math.min(4 * floorNanos, MAX_FLOOR_NANOS);
    floorDecayDivisor = CAUTIOUS_FLOOR_DECAY_DIVISOR;
  }
}
