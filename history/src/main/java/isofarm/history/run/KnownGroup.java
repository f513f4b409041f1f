package isofarm.history.run;

import isofarm.history.finding.Fingerprint;
import java.util.Map;
import java.util.TreeMap;

/**
 * A summary of the fingerprints of one group's findings.
 *
 * @param featureCounts for each feature, how many of the {@code sampleCount} fingerprints have it
 */
public record KnownGroup(String causeKey, int sampleCount, Map<String, Integer> featureCounts) {
  public KnownGroup(String causeKey) {
    this(causeKey, 0, Map.of());
  }

  public KnownGroup addSample(Fingerprint fingerprint) {
    Map<String, Integer> counts = new TreeMap<>(featureCounts);
    fingerprint.features().forEach(feature -> counts.merge(feature, 1, Integer::sum));
    return new KnownGroup(causeKey, sampleCount + 1, counts);
  }
}
