package isofarm.verdict;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * The conditional test for two Poisson rates. It holds no counts, so that it can be repeated after
 * each seed without an evaluation of the gate.
 *
 * @param searchedIndexes the campaigns that did not sight {@code fingerprint}
 * @param sightingIndexes the campaigns that give its rate
 */
record RateComparison(
    String fingerprint, List<Integer> searchedIndexes, List<Integer> sightingIndexes) {

  /** Both functions take a campaign's index. */
  boolean isSignificant(
      IntToLongFunction commitCounts, IntFunction<Map<String, Long>> sightingRunCounts) {
    long searchedCount = 0;
    for (int index : searchedIndexes) {
      searchedCount += commitCounts.applyAsLong(index);
    }
    long hitCount = 0;
    double commitCount = 1;
    for (int index : sightingIndexes) {
      hitCount += sightingRunCounts.apply(index).getOrDefault(fingerprint, 0L);
      commitCount += commitCounts.applyAsLong(index);
    }
    return Math.pow(commitCount / (commitCount + searchedCount), (double) Math.max(1, hitCount))
        <= SightingComparison.CLEAN_BUILD_ERROR_PROBABILITY;
  }
}
