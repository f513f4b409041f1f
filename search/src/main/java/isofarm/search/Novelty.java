package isofarm.search;

import isofarm.history.finding.Fingerprint;
import isofarm.history.run.KnownGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

  private final List<RankedGroup> groups = new ArrayList<>();

  /** By feature, the number of samples of all groups that have it. */
  private final Map<String, Integer> sampleCounts = new HashMap<>();

  /** A group's feature counts, highest first. */
  private record RankedGroup(
      String causeKey, int sampleCount, List<Map.Entry<String, Integer>> featureCounts) {
    /** Returns how many samples lack the most frequent feature outside {@code features}. */
    int countMatches(Set<String> features) {
      for (Map.Entry<String, Integer> entry : featureCounts) {
        if (!features.contains(entry.getKey())) {
          return sampleCount - entry.getValue();
        }
      }
      return sampleCount;
    }
  }

  /** Indexes {@code knownGroups}, so that a score takes one lookup for each feature. */
  public Novelty(Collection<KnownGroup> knownGroups) {
    for (KnownGroup group : knownGroups) {
      groups.add(
          new RankedGroup(
              group.causeKey(),
              group.sampleCount(),
              group.featureCounts().entrySet().stream()
                  .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                  .toList()));
      group
          .featureCounts()
          .forEach((feature, count) -> sampleCounts.merge(feature, count, Integer::sum));
    }
  }

  /**
   * Returns a score in (0, 1]. It is 1 for a small sighting without known groups, and further
   * samples never raise it.
   */
  public double scoreFingerprint(Fingerprint fingerprint) {
    Set<String> features = new HashSet<>(fingerprint.features());
    int matchCount = groups.stream().mapToInt(group -> group.countMatches(features)).sum();
    int rarestCount =
        features.stream().mapToInt(each -> sampleCounts.getOrDefault(each, 0)).min().orElse(0);
    double size = Math.max(1, fingerprint.stepCount() / SMALL_STEP_COUNT);
    return 1 / ((1.0 + matchCount) * Math.sqrt(1.0 + rarestCount) * size);
  }

  /**
   * Returns the cause keys of the known groups, by how many of their samples resemble {@code
   * fingerprint}.
   */
  public List<String> rankCauseKeys(Fingerprint fingerprint) {
    Set<String> features = new HashSet<>(fingerprint.features());
    return groups.stream()
        .sorted(
            Comparator.comparingInt((RankedGroup group) -> group.countMatches(features))
                .thenComparingInt(RankedGroup::sampleCount)
                .reversed())
        .map(RankedGroup::causeKey)
        .toList();
  }
}
