package isofarm.search.swarm;

import java.util.List;

/**
 * Spends the statements of large rounds well. Sizes are admitted gradually, so that a bug first
 * shows in a small round. A large round is usually built around the simplest cycles, because each
 * further feature is a chance that the target aborts it for an unrelated reason.
 */
public final class SizePolicy {
  /** The parameters whose value is about the number of operations that they add to a round. */
  static final List<Parameter> SIZES =
      List.of(
          Parameter.PADDING,
          Parameter.EXTRA_ROWS,
          Parameter.BURST,
          Parameter.TASK_SERIES,
          Parameter.IDLE_TRANSACTIONS,
          Parameter.FAN_OUT);

  /** The first level of each gives the shortest cycles with nothing added. */
  public static final List<Parameter> COMPLICATIONS =
      List.of(
          Parameter.STRATEGY,
          Parameter.CYCLE_LENGTH,
          Parameter.BYSTANDERS,
          Parameter.EXTRA_OPERATIONS,
          Parameter.ROLLBACKS,
          Parameter.REPEATS,
          Parameter.DELETES,
          Parameter.EQUAL_VALUES,
          Parameter.EMPTY_VALUES,
          Parameter.MIXED_WRITES,
          Parameter.WEAKER_LEVELS,
          Parameter.WIDE_SCANS,
          Parameter.LOCKING_READS,
          Parameter.LONG_LIVED,
          Parameter.YIELDS,
          Parameter.SCAN_LIMITS,
          Parameter.RANGE_DELETES,
          Parameter.SAVEPOINTS,
          Parameter.CONDITIONAL_PUTS);

  /** These would soon make a key group too large or too ambiguous for further rounds. */
  public static final List<Parameter> REUSE_LIMITERS =
      List.of(
          Parameter.PADDING,
          Parameter.EXTRA_ROWS,
          Parameter.VALUE_SIZE,
          Parameter.EQUAL_VALUES,
          Parameter.EMPTY_VALUES,
          Parameter.MIXED_WRITES,
          Parameter.WEAKER_LEVELS,
          Parameter.RANGE_DELETES,
          Parameter.CONDITIONAL_PUTS);

  private static final int INITIAL_SIZE_LIMIT = 4;
  private static final int LARGE_SIZE = 8;
  private static final int MAXIMUM_STEPS_PER_SIZE = 20;

  /** A short run admits sizes faster, so that it reaches at least this one. */
  private static final int MINIMUM_FINAL_SIZE = 200;

  private final int stepsPerSize;

  /** Creates the policy for a run of {@code operationCount} operations. */
  public SizePolicy(int operationCount) {
    stepsPerSize =
        Math.max(1, Math.min(MAXIMUM_STEPS_PER_SIZE, operationCount / MINIMUM_FINAL_SIZE));
  }

  /** Returns the settings for a round that drew {@code drawn} and starts at {@code stepIndex}. */
  public Settings adjustSettings(Settings drawn, int stepIndex, int remainingOperationCount) {
    int sizeLimit =
        Math.min(INITIAL_SIZE_LIMIT + stepIndex / stepsPerSize, remainingOperationCount / 2);
    Settings settings =
        drawn.withFirstLevels(
            SIZES.stream().filter(size -> drawn.getValue(size) > sizeLimit).toList());
    boolean isLarge = SIZES.stream().anyMatch(size -> settings.getValue(size) >= LARGE_SIZE);
    return isLarge && settings.isEnabled(Parameter.FOCUS)
        ? settings.withFirstLevels(COMPLICATIONS)
        : settings;
  }
}
