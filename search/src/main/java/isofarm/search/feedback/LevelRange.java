package isofarm.search.feedback;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * The levels of one swarm parameter from {@code firstLevel} up to but excluding {@code endLevel}: a
 * round setting that a bug can need and a run can omit.
 *
 * @param feature the name under which fingerprints hold this range
 */
record LevelRange(String feature, Parameter parameter, int firstLevel, int endLevel) {
  /** The levels of these parameters are alternatives; those of the others are magnitudes. */
  private static final Set<Parameter> CATEGORICAL =
      Set.of(Parameter.STRATEGY, Parameter.SPELLING, Parameter.KEY_REUSE, Parameter.BUILD_UP);

  /** Omitting a setting that more rounds have would leave little of the search. */
  private static final double MAXIMUM_DEFAULT_SHARE = 0.75;

  static final List<LevelRange> ALL = listRanges();

  boolean containsSettings(Settings settings) {
    int level = settings.getLevel(parameter);
    return firstLevel <= level && level < endLevel;
  }

  /** Returns the share of rounds that draw this range under the default weights. */
  double computeDefaultShare() {
    int[] weights = parameter.copyDefaultWeights();
    return (double) Arrays.stream(weights, firstLevel, endLevel).sum()
        / Arrays.stream(weights).sum();
  }

  private static List<LevelRange> listRanges() {
    List<LevelRange> ranges = new ArrayList<>();
    for (Parameter parameter : Parameter.ALL) {
      for (int level = 0; level < parameter.countLevels(); level++) {
        boolean isSingle = level == 0 || CATEGORICAL.contains(parameter);
        ranges.add(
            new LevelRange(
                parameter + (isSingle ? "=" : ">=") + parameter.getValue(level),
                parameter,
                level,
                isSingle ? level + 1 : parameter.countLevels()));
      }
    }
    return ranges.stream()
        .filter(range -> range.computeDefaultShare() <= MAXIMUM_DEFAULT_SHARE)
        .toList();
  }
}
