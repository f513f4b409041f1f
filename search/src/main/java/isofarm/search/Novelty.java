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
 *
 * <p>The score is divided by the sighting's size. A large one costs more to reduce, has more
 * incidental features, and often combines known bugs.
 */
public final class Novelty {
  /** Below this size, classifying a sighting costs more than reducing it. */
  private static final double SMALL_STEP_COUNT = 16;

  private Novelty() {}

  /**
   * Returns a score in (0, 1]. It is 1 for a small sighting without known groups, and further
   * samples never raise it.
   */
  public static double scoreFingerprint(Fingerprint fingerprint, Collection<KnownGroup> groups) {
    Set<String> features = new HashSet<>(fingerprint.features());
    int matchCount = groups.stream().mapToInt(group -> countMatches(features, group)).sum();
    int rarestCount =
        features.stream().mapToInt(feature -> countSamples(feature, groups)).min().orElse(0);
    double size = Math.max(1, fingerprint.stepCount() / SMALL_STEP_COUNT);
    return 1 / ((1.0 + matchCount) * Math.sqrt(1.0 + rarestCount) * size);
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
