package isofarm.execution;

import isofarm.history.step.Verb;
import java.util.Arrays;

/**
 * Chooses how long to wait for a reply before probing. It affects speed only. The wait is lost if
 * the statement is blocked, and the probe if it is not; the cheaper one is risked.
 */
final class ProbeDelay {
  private static final long INITIAL_NANOS = 50_000;
  private static final long MAX_DELAY_NANOS = 500_000_000;
  private static final int BLOCKING_SHARE_WINDOW = 32;

  /** A replay is too short to learn from, and one needless wait costs more than all its probes. */
  private static final double INITIAL_BLOCKING_SHARE = 0.25;

  /**
   * A verb that blocks more rarely than this waits for two scheduler ticks. A shorter timeout makes
   * the kernel reprogram its timer, which costs a virtual machine several microseconds.
   */
  private static final double RARE_BLOCKING_SHARE = 0.0005;

  private static final long LONG_DELAY_NANOS = 8_000_000;

  /** How many probes of a running statement follow each other at once if waits are coarse. */
  private static final int IMMEDIATE_RETRY_COUNT = 2;

  private final long resolutionNanos;

  /** By verb, the blocked share of the recent statements that had no immediate reply. */
  private final double[] blockingShares = new double[Verb.values().length];

  // Running estimates of the median, which a descheduled process does not distort.
  private long latencyNanos = INITIAL_NANOS;
  private long probeNanos = INITIAL_NANOS;

  /** Creates a policy for an instance whose shortest wait is {@code resolutionNanos}. */
  ProbeDelay(long resolutionNanos) {
    this.resolutionNanos = resolutionNanos;
    Arrays.fill(blockingShares, INITIAL_BLOCKING_SHARE);
  }

  /** Returns the wait before the first probe of a statement that had no immediate reply. */
  long getDelayNanos(Verb verb) {
    long delayNanos = 2 * latencyNanos;
    double share = blockingShares[verb.ordinal()];
    if (share < RARE_BLOCKING_SHARE) {
      return Math.max(delayNanos, LONG_DELAY_NANOS);
    }
    return delayNanos < resolutionNanos && share * resolutionNanos > (1 - share) * probeNanos
        ? 0
        : delayNanos;
  }

  /** Returns the wait after {@code probeCount} probes that found the target still at work. */
  long getRetryNanos(int probeCount) {
    long delayNanos = 2 * latencyNanos;
    return delayNanos < resolutionNanos && probeCount <= IMMEDIATE_RETRY_COUNT
        ? 0
        : delayNanos << Math.min(probeCount - 1, Short.SIZE);
  }

  void recordReply(Verb verb, long sampleNanos) {
    latencyNanos = updateMedian(latencyNanos, sampleNanos);
    blockingShares[verb.ordinal()] -= blockingShares[verb.ordinal()] / BLOCKING_SHARE_WINDOW;
  }

  void recordBlocking(Verb verb) {
    blockingShares[verb.ordinal()] += (1 - blockingShares[verb.ordinal()]) / BLOCKING_SHARE_WINDOW;
  }

  void recordProbe(long sampleNanos) {
    probeNanos = updateMedian(probeNanos, sampleNanos);
  }

  private static long updateMedian(long medianNanos, long sampleNanos) {
    long step = medianNanos / 8 + 1;
    return Math.min(
        sampleNanos > medianNanos ? medianNanos + step : medianNanos - step, MAX_DELAY_NANOS);
  }
}
