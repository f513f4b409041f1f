package isofarm.search.swarm;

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
          Parameter.TRANSACTIONS, List.of(10, 24),
          Parameter.CONCURRENCY, List.of(6, 12, 12, 1024),
          Parameter.KEYS, List.of(2, 3, 3, 4),
          Parameter.LENGTH, List.of(3),
          Parameter.BLIND_WRITES, List.of(100),
          Parameter.LISTS, List.of(100, 100, 100, 0));

  /** The features that a plain round omits, as many applications do. */
  private static final List<Parameter> OPTIONAL_FEATURES =
      List.of(
          Parameter.PRELOAD,
          Parameter.DELETES,
          Parameter.SCANS,
          Parameter.LOCKING_READS,
          Parameter.MAINTENANCE,
          Parameter.YIELDS,
          Parameter.RANGE_DELETES,
          Parameter.SAVEPOINTS,
          Parameter.CONDITIONAL_PUTS);

  private static final int PLAIN_PERCENT = 50;

  /** A lock queue needs this many blocked statements. */
  private static final int QUEUE_LENGTH = 2;

  private boolean hasRunDenseRound;

  /**
   * Returns the settings for a round that drew {@code drawn}. On a target that blocks, the first
   * dense round is not left to chance, because lock queues are among its main mechanisms.
   *
   * @param blockedCount how many statements of the run have waited for a lock
   */
  public Settings adjustSettings(Settings drawn, int blockedCount, SeededRandom random) {
    if (!drawn.isEnabled(Parameter.DENSE) && (hasRunDenseRound || blockedCount < QUEUE_LENGTH)) {
      return drawn;
    }
    hasRunDenseRound = true;
    Settings settings =
        random.drawChance(PLAIN_PERCENT) ? drawn.withFirstLevels(OPTIONAL_FEATURES) : drawn;
    for (Parameter parameter : Parameter.ALL) {
      List<Integer> values = DENSE_VALUES.get(parameter);
      if (values != null) {
        settings = settings.withValue(parameter, random.drawElement(values));
      }
    }
    return settings.withFirstLevels(SizePolicy.SIZES);
  }
}
