package isofarm.search.swarm;

import isofarm.base.InvalidInputException;
import isofarm.shim.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Draws the settings of each round. */
public final class SettingsSampler {
  /**
   * The number of parameters that draw from the run's random source. The later ones derive a source
   * from those draws, so that adding one changes no schedule of a target without its feature.
   */
  private static final int SHARED_STREAM_COUNT = Parameter.REVERSE_SCANS.ordinal();

  private final int[][] weights = new int[Parameter.ALL.size()][];
  private final SeededRandom random;

  /**
   * Creates a sampler that never enables a feature outside {@code features}.
   *
   * @param overrides by parameter name, the weights that replace the default ones
   */
  public SettingsSampler(
      Map<String, List<Integer>> overrides, Set<Feature> features, SeededRandom random) {
    this.random = random;
    for (Parameter parameter : Parameter.ALL) {
      Feature feature = parameter.getFeature();
      weights[parameter.ordinal()] =
          feature == null || features.contains(feature)
              ? resolveWeights(parameter, overrides)
              : new int[] {1};
    }
  }

  public RoundSpec drawRoundSpec() {
    return new RoundSpec(random.drawSeed(), drawSettings());
  }

  public Settings drawSettings() {
    int[] values = new int[weights.length];
    drawValues(values, 0, SHARED_STREAM_COUNT, random);
    drawValues(
        values, SHARED_STREAM_COUNT, values.length, new SeededRandom(Arrays.hashCode(values)));
    return new Settings(values);
  }

  private void drawValues(int[] values, int startIndex, int endIndex, SeededRandom source) {
    for (int index = startIndex; index < endIndex; index++) {
      values[index] = Parameter.ALL.get(index).getValue(source.drawWeightedIndex(weights[index]));
    }
  }

  private static int[] resolveWeights(Parameter parameter, Map<String, List<Integer>> overrides) {
    List<Integer> override = overrides.get(parameter.toString());
    if (override == null) {
      return parameter.copyDefaultWeights();
    }
    if (override.size() != parameter.countLevels()
        || override.stream().anyMatch(weight -> weight < 0)
        || override.stream().noneMatch(weight -> weight > 0)) {
      throw new InvalidInputException(
          "parameter %s needs %d non-negative weights with a positive sum, got %s"
              .formatted(parameter, parameter.countLevels(), override));
    }
    return override.stream().mapToInt(Integer::intValue).toArray();
  }
}
