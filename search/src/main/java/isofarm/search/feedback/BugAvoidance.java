package isofarm.search.feedback;

import isofarm.history.run.KnownGroup;
import isofarm.search.swarm.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses swarm weights under which known bugs do not occur, as in Hughes et al., "Find More Bugs
 * with QuickCheck!" (AST 2016). The leader avoids crashes and hangs, because they end runs.
 */
public final class BugAvoidance {
  /** Below 1, because a round's keys may hold the trigger from an earlier round. */
  private static final double MINIMUM_SAMPLE_SHARE = 0.8;

  /**
   * About 100 ranges are tested, so chance gives one group in ten a range that it does not need.
   */
  private static final double SIGNIFICANCE = 1e-3;

  /** Each group is avoided independently, because an unknown bug may need the same setting. */
  private static final int AVOIDANCE_PERCENT = 75;

  private BugAvoidance() {}

  /** Returns the weights, by parameter name, that omit one needed setting of most groups. */
  public static Map<String, List<Integer>> chooseWeights(
      Collection<KnownGroup> groups, SeededRandom random) {
    Map<String, List<Integer>> weights = new TreeMap<>();
    for (KnownGroup group : groups) {
      List<LevelRange> ranges =
          LevelRange.ALL.stream().filter(range -> isNeeded(range, group)).toList();
      if (!ranges.isEmpty() && random.drawChance(AVOIDANCE_PERCENT)) {
        omitRange(random.drawElement(ranges), weights);
      }
    }
    return weights;
  }

  private static boolean isNeeded(LevelRange range, KnownGroup group) {
    int count = group.featureCounts().getOrDefault(range.feature(), 0);
    double share = (double) count / group.sampleCount();
    double defaultShare = range.computeDefaultShare();
    // Chernoff's bound on the probability of this count if the bug is independent of the range.
    double probability =
        Math.pow(defaultShare / share, count)
            * Math.pow((1 - defaultShare) / (1 - share), group.sampleCount() - count);
    return share >= MINIMUM_SAMPLE_SHARE && probability < SIGNIFICANCE;
  }

  /** Sets the weights of {@code range} to 0, unless its parameter would have no level left. */
  private static void omitRange(LevelRange range, Map<String, List<Integer>> weights) {
    String name = range.parameter().toString();
    List<Integer> levelWeights =
        new ArrayList<>(
            weights.getOrDefault(name, IntList.of(range.parameter().copyDefaultWeights())));
    Collections.fill(levelWeights.subList(range.firstLevel(), range.endLevel()), 0);
    if (Collections.max(levelWeights) > 0) {
      weights.put(name, levelWeights);
    }
  }
}
