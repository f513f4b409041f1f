package isofarm.scheduler.execution;

/** Chooses how long to wait for a reply before probing. It affects speed only. */
final class ProbeDelay {
  /** The shortest wait that sleeps; shorter ones poll. */
  private static final long SLEEP_NANOS = 1_000_000;

  private static final long MAX_DELAY_NANOS = 500_000_000;

  /** Below this share of blocked statements, sleeping on those costs less than polling on all. */
  private static final double RARE_BLOCKING_SHARE = 0.003;

  /** A running estimate of the median, which a descheduled process does not distort. */
  private long latencyNanos = 50_000;

  private double blockingShare;

  long getDelayNanos() {
    return blockingShare < RARE_BLOCKING_SHARE
        ? Math.max(2 * latencyNanos, SLEEP_NANOS)
        : 2 * latencyNanos;
  }

  /** Returns the first interval between probes of a statement that neither replies nor waits. */
  long getRetryNanos() {
    return 2 * latencyNanos;
  }

  void recordLatency(long sampleNanos) {
    long step = latencyNanos / 8 + 1;
    latencyNanos =
        Math.min(
            sampleNanos > latencyNanos ? latencyNanos + step : latencyNanos - step,
            MAX_DELAY_NANOS);
    blockingShare -= blockingShare / 256;
  }

  void recordBlocking() {
    blockingShare += (1 - blockingShare) / 256;
  }
}
