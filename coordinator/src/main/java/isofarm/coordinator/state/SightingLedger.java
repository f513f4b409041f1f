package isofarm.coordinator.state;

import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Accounts for a campaign's sightings by fingerprint key. A sighting is stored, or sampled out
 * behind a stored finding of its key, or else lost.
 */
@Stored
final class SightingLedger {
  /**
   * A common bug has hundreds of variants, and each costs a case and a retest on every night. The
   * findings of one cause may therefore grow only by this many when the campaign's time doubles.
   * That leaves room for the rare variants, which come late: 66 in two minutes, and 218 in eight
   * hours.
   */
  private static final int CAUSE_SAMPLES_PER_DOUBLING = 20;

  private static final double FIRST_DOUBLING_SECONDS = 15;

  /** The sightings of the recorded seeds. A key that has only been offered has a count of 0. */
  final NavigableMap<String, Long> counts = new TreeMap<>();

  /** The acknowledged findings, including those that an administrator has deleted since. */
  final NavigableMap<String, Integer> storedCounts = new TreeMap<>();

  /** The acknowledged findings by sample key. */
  final NavigableMap<String, Integer> sampleCounts = new TreeMap<>();

  /** The sightings that workers have examined by replay. */
  long replayedCount;

  /** The core time of the reduce tasks that ran to their end. */
  final NavigableMap<String, Long> reduceMillis = new TreeMap<>();

  void addSightings(String key, long count) {
    counts.merge(key, count, Long::sum);
  }

  void addFinding(String key, String sampleKey) {
    sampleCounts.merge(sampleKey, 1, Integer::sum);
    addSightings(key, 0);
    storedCounts.merge(key, 1, Integer::sum);
  }

  /** Offers and findings precede their seed's result, so they are a lower bound. */
  long countSightings(String key) {
    return counts.containsKey(key)
        ? Math.max(counts.get(key), storedCounts.getOrDefault(key, 1))
        : 0;
  }

  /** Forgets everything but the sightings of {@code keys}. */
  void retainCounts(Set<String> keys) {
    counts.keySet().retainAll(keys);
    storedCounts.keySet().retainAll(keys);
    sampleCounts.clear();
    reduceMillis.clear();
  }

  long countAll() {
    return counts.keySet().stream().mapToLong(this::countSightings).sum();
  }

  long countLost() {
    return counts.keySet().stream()
        .filter(key -> !storedCounts.containsKey(key))
        .mapToLong(this::countSightings)
        .sum();
  }

  long countSampledOut() {
    return countAll()
        - countLost()
        - storedCounts.values().stream().mapToLong(count -> count).sum();
  }

  int countFreeCauseSamples(String causePrefix, double elapsedSeconds) {
    double doublingCount = Math.log(2 + elapsedSeconds / FIRST_DOUBLING_SECONDS) / Math.log(2);
    return (int) (CAUSE_SAMPLES_PER_DOUBLING * doublingCount)
        - sampleCounts.subMap(causePrefix, causePrefix + Character.MAX_VALUE).values().stream()
            .mapToInt(count -> count)
            .sum();
  }
}
