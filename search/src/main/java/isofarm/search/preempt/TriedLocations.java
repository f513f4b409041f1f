package isofarm.search.preempt;

import isofarm.search.swarm.SeededRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The preemptions that each location has had in a campaign. A run gets a Bloom filter of the half
 * that has had the most, and prefers all others. Not thread-safe.
 */
public final class TriedLocations {
  /** The key of the filter among the weights of a run's parameters. */
  public static final String WEIGHTS_KEY = "tried-locations";

  /** An entry of a run's feedback has a hash in its high bits, and a count in these low ones. */
  private static final int COUNT_BITS = 8;

  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int MAX_ENTRY_COUNT = 1_000;

  /** A full filter then matches one other location in nine, and other ones in each run. */
  private static final int FILTER_WORD_COUNT = 256;

  private static final int MAX_LOCATION_COUNT = 100_000;
  private static final int RANKING_GROWTH_DIVISOR = 32;

  private final Map<Integer, Integer> countsByHash = new HashMap<>();

  private int[] mostTriedHashes = {};
  private long feedbackCount;
  private long rankedFeedbackCount;

  private static int hashLocation(String location) {
    return (location.hashCode() * 0x9e3779b9) >>> COUNT_BITS;
  }

  /** Returns the feedback of a run with {@code countsByLocation}. */
  static List<Integer> encodeCounts(Map<String, Integer> countsByLocation) {
    return countsByLocation.entrySet().stream()
        .map(
            each ->
                (hashLocation(each.getKey()) << COUNT_BITS) | Math.min(MAX_COUNT, each.getValue()))
        .sorted(
            Comparator.comparingInt((Integer entry) -> -(entry & MAX_COUNT))
                .thenComparingInt(entry -> entry))
        .limit(MAX_ENTRY_COUNT)
        .toList();
  }

  public void addCounts(List<Integer> entries) {
    feedbackCount++;
    for (int entry : entries) {
      if (countsByHash.size() < MAX_LOCATION_COUNT
          || countsByHash.containsKey(entry >>> COUNT_BITS)) {
        countsByHash.merge(entry >>> COUNT_BITS, entry & MAX_COUNT, Integer::sum);
      }
    }
  }

  /** Returns the filter for the run of {@code seed}; empty before the first feedback. */
  public List<Integer> createFilter(long seed) {
    int[] words = new int[FILTER_WORD_COUNT];
    for (int hash : getMostTriedHashes()) {
      int bit = chooseBit(hash, seed);
      words[bit / Integer.SIZE] |= 1 << (bit % Integer.SIZE);
    }
    return Arrays.stream(words).allMatch(word -> word == 0)
        ? List.of()
        : Arrays.stream(words).boxed().toList();
  }

  /** Every lease needs a filter, so the ranking waits until the feedback has grown noticeably. */
  private int[] getMostTriedHashes() {
    if (feedbackCount > rankedFeedbackCount + rankedFeedbackCount / RANKING_GROWTH_DIVISOR) {
      rankedFeedbackCount = feedbackCount;
      mostTriedHashes =
          countsByHash.entrySet().stream()
              .sorted(
                  Map.Entry.<Integer, Integer>comparingByValue()
                      .reversed()
                      .thenComparing(Map.Entry.comparingByKey()))
              .limit(Math.min(MAX_ENTRY_COUNT, countsByHash.size() / 2))
              .mapToInt(Map.Entry::getKey)
              .toArray();
    }
    return mostTriedHashes;
  }

  static boolean containsLocation(List<Integer> filter, String location, long seed) {
    if (filter.size() != FILTER_WORD_COUNT) {
      return false;
    }
    int bit = chooseBit(hashLocation(location), seed);
    return (filter.get(bit / Integer.SIZE) & (1 << (bit % Integer.SIZE))) != 0;
  }

  private static int chooseBit(int hash, long seed) {
    return new SeededRandom((seed << Integer.SIZE) + hash)
        .drawIndex(FILTER_WORD_COUNT * Integer.SIZE);
  }
}
