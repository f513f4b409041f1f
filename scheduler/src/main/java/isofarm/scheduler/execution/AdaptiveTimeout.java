package isofarm.scheduler.execution;

import isofarm.history.step.Verb;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long a statement may take before it counts as blocked: a multiple of the recent peak latency
 * of its verb, and at least a floor. The floor starts high, because waiting is free on a target
 * that never blocks. It falls as statements prove to have been blocked, and rises when one was only
 * slow.
 */
final class AdaptiveTimeout {
  private static final long MIN_FLOOR_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_FLOOR_NANOS = TimeUnit.MILLISECONDS.toNanos(128);
  private static final long MIN_DUE_REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int LATENCY_FACTOR = 2;
  private static final int PEAK_DECAY_DIVISOR = 16;

  private final long[] peakNanosByVerb = new long[Verb.values().length];
  private long floorNanos = MAX_FLOOR_NANOS;

  long getTimeoutNanos(Verb verb) {
    long peakNanos = peakNanosByVerb[verb.ordinal()];
    if (peakNanos == 0) {
      peakNanos = Arrays.stream(peakNanosByVerb).max().orElseThrow();
    }
    return Math.max(floorNanos, LATENCY_FACTOR * peakNanos);
  }

  /** Returns the timeout for a reply that a recording announces. It expires only on divergence. */
  long getDueReplyTimeoutNanos(Verb verb) {
    return Math.max(MIN_DUE_REPLY_TIMEOUT_NANOS, 4 * getTimeoutNanos(verb));
  }

  void recordLatency(Verb verb, long latencyNanos) {
    long peakNanos = peakNanosByVerb[verb.ordinal()];
    peakNanosByVerb[verb.ordinal()] =
        Math.max(latencyNanos, peakNanos - peakNanos / PEAK_DECAY_DIVISOR);
  }

  /** Records a statement that timed out and replied right after a transaction ended. */
  void recordBlockedStatement() {
    floorNanos = Math.max(floorNanos / 2, MIN_FLOOR_NANOS);
  }

  /** Records a statement that timed out and replied although nothing could have woken it. */
  void recordSlowStatement(Verb verb, long latencyNanos) {
    floorNanos = Math.min(4 * floorNanos, MAX_FLOOR_NANOS);
    recordLatency(verb, Math.min(latencyNanos, 2 * getTimeoutNanos(verb)));
  }
}
