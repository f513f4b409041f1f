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
}
