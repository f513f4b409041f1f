package isofarm.coordinator.state;

import java.util.NavigableMap;
import java.util.Set;

/**
 * An immutable copy of what a campaign has stored, so that offers need no access to the state.
 *
 * @param sampleCounts the number of findings by sample key
 */
public record StoredSamples(
    String campaignId,
    String uid,
    String cacheEpoch,
    Set<String> fingerprintKeys,
    NavigableMap<String, Integer> sampleCounts,
    int findingCount,
    double elapsedSeconds) {

  /** Returns the number of findings whose sample keys start with {@code prefix}. */
  public int countWithPrefix(String prefix) {
    return sampleCounts.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
        .mapToInt(count -> count)
        .sum();
  }
}
