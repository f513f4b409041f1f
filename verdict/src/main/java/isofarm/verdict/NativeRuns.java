package isofarm.verdict;

import java.util.Map;

/**
 * The runs of one campaign outside the sandbox.
 *
 * @param runCount 0 if {@code sightingRunCounts} may lack a fingerprint
 * @param sightingRunCounts the number of those runs with a sighting, by fingerprint
 */
public record NativeRuns(long runCount, Map<String, Long> sightingRunCounts) {
  public static final NativeRuns NONE = new NativeRuns(0, Map.of());

  long countSightingRuns(String fingerprint) {
    return sightingRunCounts.getOrDefault(fingerprint, 0L);
  }
}
