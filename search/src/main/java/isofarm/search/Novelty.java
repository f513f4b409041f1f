package isofarm.search;

import isofarm.history.finding.Fingerprint;
import isofarm.history.run.KnownGroup;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Estimates how likely a sighting is to show a bug that no known group has.
 *
 * <p>A bug's trigger is a conjunction of features, so nearly all samples of its group have them. A
 * sighting that lacks one of those has another cause. Where no feature expresses a trigger, a
 * feature that few samples had is weaker evidence of another cause.
 */
public final class Novelty {
  private Novelty() {}

  /**
   * Returns a score in (0, 1]. It is 1 without known groups, and further samples never raise it.
   */
  public static double scoreFingerprint(Fingerprint fingerprint, Collection<KnownGroup> groups) {
    Set<String> features = new HashSet<>(fingerprint.features());
    int matchCount = groups.stream().mapToInt(group -> countMatches(features, group)).sum();
    int rarestCount =
        features.stream().mapToInt(feature -> countSamples(feature, groups)).min().orElse(0);
    return 1 / ((1.0 + matchCount) * Math.sqrt(1.0 + rarestCount));
  }

  /** Returns how many samples lack the group's most frequent feature outside {@code features}. */
  private static int countMatches(Set<String> features, KnownGroup group) {
    int highestCount = 0;
    for (Map.Entry<String, Integer> entry : group.featureCounts().entrySet()) {
      if (entry.getValue() > highestCount && !features.contains(entry.getKey())) {
        highestCount = entry.getValue();
      }
    }
    return group.sampleCount() - highestCount;
  }

  private static int countSamples(String feature, Collection<KnownGroup> groups) {
    return groups.stream().mapToInt(group -> group.featureCounts().getOrDefault(feature, 0)).sum();
  }
}
