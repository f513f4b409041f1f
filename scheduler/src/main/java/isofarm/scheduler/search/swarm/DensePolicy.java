package isofarm.scheduler.search.swarm;

import java.util.List;
import java.util.Map;

/**
 * Turns some rounds into dense ones: many short transactions at once on a few keys. These form the
 * lock queues, deadlocks and many-sided conflicts that small rounds seldom do. Independent draws
 * would almost never combine all the necessary levels.
 */
public final class DensePolicy {
  private static final Map<Parameter, List<Integer>> DENSE_VALUES =
      Map.of(
          // Uniform, SURW and demotion.
          Parameter.STRATEGY, List.of(5, 5, 4, 1),
          Parameter.TRANSACTIONS, List.of(24),
          Parameter.CONCURRENCY, List.of(6, 12, 12, 1024),
          Parameter.KEYS, List.of(2, 3, 3, 4),
          Parameter.LENGTH, List.of(3),
          Parameter.BLIND_WRITES, List.of(100),
          Parameter.LISTS, List.of(100, 100, 100, 0));

  /** The features that the first round of a run omits. */
  private static final List<Parameter> OPTIONAL_FEATURES =
      List.of(
          Parameter.PRELOAD,
          Parameter.DELETES,
          Parameter.SCANS,
          Parameter.LOCKING_READS,
          Parameter.MAINTENANCE,
          Parameter.YIELDS);

  private DensePolicy() {}

  /**
   * Returns the settings for a round that drew {@code drawn}. The first round of a run is always
   * dense, because that finds the bugs with no special condition soonest.
   */
  public static Settings adjustSettings(Settings drawn, boolean isFirstRound, SeededRandom random) {
    if (!isFirstRound && !drawn.isEnabled(Parameter.DENSE)) {
      return drawn;
    }
    Settings settings = isFirstRound ? drawn.withFirstLevels(OPTIONAL_FEATURES) : drawn;
    for (Parameter parameter : Parameter.ALL) {
      List<Integer> values = DENSE_VALUES.get(parameter);
      if (values != null) {
        settings = settings.withValue(parameter, random.drawElement(values));
      }
    }
    return settings.withFirstLevels(SizePolicy.SIZES);
  }
}
