package isofarm.search;

import static isofarm.config.BuildUpLimits.CAMPAIGN_TO_SLEEP_RATIO;
import static isofarm.config.BuildUpLimits.MAXIMUM_SLEEP_MILLIS;

import isofarm.search.swarm.SeededRandom;
import java.time.Duration;
import java.util.List;

/** Chooses the length of a run's one sleep (journal/search-build-up-phases.md). */
final class SleepPolicy {
  /** Each exceeds a usual period of a timer. A length between two would seldom fire another. */
  private static final List<Integer> SLEEP_MILLIS =
      List.of(11, 55, 110, 275, 550, 1_100, 2_200, 5_500, 11_000, 33_000, MAXIMUM_SLEEP_MILLIS);

  /** A run sleeps for at least 1/80 of its time, and n times as long with probability 1/n. */
  private static final int RUN_TO_SLEEP_RATIO = 80;

  private SleepPolicy() {}

  static int drawSleepMillis(Duration runTime, Duration campaignDuration, SeededRandom random) {
    int campaignMillis = (int) Math.min(campaignDuration.toMillis(), Integer.MAX_VALUE);
    int runMillis = (int) Math.min(runTime.toMillis(), campaignMillis);
    int limitMillis =
        random.drawPareto(runMillis / RUN_TO_SLEEP_RATIO, campaignMillis / CAMPAIGN_TO_SLEEP_RATIO);
    return SLEEP_MILLIS.stream().filter(millis -> millis <= limitMillis).reduce(0, Math::max);
  }
}
