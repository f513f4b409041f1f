package isofarm.config;

import java.time.Duration;

/** The largest build-ups that the search generates, which a retest covers too. */
public final class BuildUpLimits {
  /** Above 2^15, so that a threshold at that power of two is crossed. */
  public static final int MAXIMUM_SIZE = 45_000;

  public static final int MAXIMUM_SLEEP_MILLIS = 66_000;
  public static final int CAMPAIGN_TO_SLEEP_RATIO = 10;

  /** A run's length reflects the target's speed, so a slow target gets smaller sizes. */
  private static final int RUN_OPERATIONS_PER_UNIT = 4;

  private BuildUpLimits() {}

  public static int computeMaximumSize(int runOperationCount) {
    return Math.min(MAXIMUM_SIZE, runOperationCount / RUN_OPERATIONS_PER_UNIT);
  }

  public static long computeMaximumSleepMillis(Duration campaignDuration) {
    return Math.min(
        MAXIMUM_SLEEP_MILLIS, campaignDuration.dividedBy(CAMPAIGN_TO_SLEEP_RATIO).toMillis());
  }
}
