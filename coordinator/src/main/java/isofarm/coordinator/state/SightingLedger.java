package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Accounts for a campaign's sightings by fingerprint key. A sighting is stored, or sampled out
 * behind a stored finding of its key, or else lost.
 */
@Stored
@JsonIgnoreProperties({"sample_counts", "reduce_millis"}) // Stored by formats 2 to 5.
final class SightingLedger {

  /** The sightings of the recorded seeds. A key that has only been offered has a count of 0. */
  final NavigableMap<String, Long> counts = new TreeMap<>();

  /** The acknowledged findings, including those that an administrator has deleted since. */
  final NavigableMap<String, Integer> storedCounts = new TreeMap<>();

  /** For each key whose findings are all deleted, its sightings until then. Later ones are lost. */
  final NavigableMap<String, Long> countsAtDeletion = new TreeMap<>();

  /** The recorded seeds with at least one sighting. Empty for a campaign before format 4. */
  final NavigableMap<String, Long> runCounts = new TreeMap<>();

  /** Like {@link #runCounts}, for the seeds outside the sandbox. Empty before format 6. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, Long> nativeRunCounts = new TreeMap<>();

  /** The seeds outside the sandbox. 0 before format 6, and after {@link #retainNativeRunCounts}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long nativeSeedCount;

  /** Whether {@link #retainRunCounts} has removed a key. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasPrunedRunCounts;

  /** The sightings that workers have examined by replay. */
  long replayedCount;

  void addSightings(String key, long count) {
    counts.merge(key, count, Long::sum);
  }

  void addNativeSeed(Set<String> sightedKeys) {
    nativeSeedCount++;
    sightedKeys.forEach(key -> nativeRunCounts.merge(key, 1L, Long::sum));
  }

  /** Grows with the first run, and with the first native run, that sights a key. */
  int countSightedKeys() {
    return runCounts.size() + nativeRunCounts.size();
  }

  void addFinding(String key) {
    countsAtDeletion.remove(key);
    addSightings(key, 0);
    storedCounts.merge(key, 1, Integer::sum);
  }

  /** Records the deletion of the last finding of {@code key}. */
  void markDeleted(String key) {
    countsAtDeletion.put(key, countSightings(key));
  }

  boolean hasFinding(String key) {
    return storedCounts.containsKey(key) && !countsAtDeletion.containsKey(key);
  }

  /** Offers and findings precede their seed's result, so they are a lower bound. */
  long countSightings(String key) {
    return counts.containsKey(key)
        ? Math.max(counts.get(key), storedCounts.getOrDefault(key, 1))
        : 0;
  }

  /** Forgets everything but the counts of runs and the sightings of {@code keys}. */
  void retainCounts(Set<String> keys) {
    counts.keySet().retainAll(keys);
    storedCounts.keySet().retainAll(keys);
    countsAtDeletion.keySet().retainAll(keys);
  }

  void retainRunCounts(Set<String> keys) {
    hasPrunedRunCounts |= runCounts.keySet().retainAll(keys);
  }

  void retainNativeRunCounts(Set<String> keys) {
    nativeRunCounts.keySet().retainAll(keys);
    nativeSeedCount = 0;
  }

  long countAll() {
    return counts.keySet().stream().mapToLong(this::countSightings).sum();
  }

  List<String> listLostKeys() {
    return counts.keySet().stream().filter(key -> countLost(key) > 0).toList();
  }

  private long countLost(String key) {
    return hasFinding(key) ? 0 : countSightings(key) - countsAtDeletion.getOrDefault(key, 0L);
  }

  long countLost() {
    return counts.keySet().stream().mapToLong(this::countLost).sum();
  }

  long countSampledOut() {
    return countAll()
        - countLost()
        - storedCounts.values().stream().mapToLong(count -> count).sum();
  }
}
