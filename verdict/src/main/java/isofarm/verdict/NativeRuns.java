package isofarm.verdict;

import java.util.Map;
import java.util.Set;

/**
 * The runs of one campaign outside the sandbox.
 *
 * @param runCount 0 if {@code sightingRunCounts} may lack a fingerprint
 * @param sightingRunCounts the number of those runs with a sighting, by fingerprint
 * @param storedFingerprints those of which a stored finding may come from such a run
 */
public record NativeRuns(
    long runCount, Map<String, Long> sightingRunCounts, Set<String> storedFingerprints) {
  public static final NativeRuns NONE = new NativeRuns(0, Map.of(), Set.of());

  /**
   * Returns whether only findings of the sandbox stand for the sightings of {@code fingerprint}.
   */
  boolean hasOnlyUnstoredSightings(String fingerprint) {
    return runCount > 0
        && countSightingRuns(fingerprint) > 0
        && !storedFingerprints.contains(fingerprint);
  }

  long countSightingRuns(String fingerprint) {
    return sightingRunCounts.getOrDefault(fingerprint, 0L);
  }
}
