package isofarm.search.fault;

import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The timeouts of the target, as the outage durations after which a blocked statement got a reply
 * or a refused one succeeded. Durations are sums of sleep steps, so no clock is read.
 */
final class TargetTimeouts {
  static final int RESOLUTION_MILLIS = 50;

  private static final int FIRST_LIMIT_MILLIS = 1_600;
  private static final int MAXIMUM_LIMIT_MILLIS = 25_600;
  private static final int OUTAGES_PER_LIMIT = 4;

  /** The weights of no wait, of a wait below a timeout, and of one above it. */
  private static final int[] SIDE_WEIGHTS = {5, 10, 85};

  private final List<Integer> timeoutsMillis = new ArrayList<>();
  private int outageCount;

  /**
   * Counts an outage, and returns for how long it measures timeouts; 0 for all but the 1st, 2nd,
   * 4th and so on.
   */
  int startOutage() {
    if (Integer.bitCount(++outageCount) > 1) {
      return 0;
    }
    return Math.min(
        MAXIMUM_LIMIT_MILLIS, FIRST_LIMIT_MILLIS * Math.max(1, outageCount / OUTAGES_PER_LIMIT));
  }

  void recordTimeout(int millis) {
    timeoutsMillis.add(millis);
  }

  int getLongestMillis() {
    return timeoutsMillis.stream().max(Integer::compare).orElse(FIRST_LIMIT_MILLIS);
  }

  /** Prefers the shorter of two timeouts, so that a long one does not take all the time. */
  int drawOutageMillis(SeededRandom random) {
    int timeoutMillis =
        timeoutsMillis.isEmpty() || random.drawChance(15)
            ? random.drawLogUniform(2 * RESOLUTION_MILLIS, FIRST_LIMIT_MILLIS)
            : Math.min(random.drawElement(timeoutsMillis), random.drawElement(timeoutsMillis));
    int millis =
        switch (random.drawWeightedIndex(SIDE_WEIGHTS)) {
          case 0 -> 0;
          case 1 -> timeoutMillis / 2;
          default -> timeoutMillis * 3 / 2;
        };
    return millis - millis % RESOLUTION_MILLIS;
  }
}
