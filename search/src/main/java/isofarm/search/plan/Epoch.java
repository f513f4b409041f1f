package isofarm.search.plan;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;

/**
 * Consecutive rounds that build up state for each other, without one statement of filler. Either
 * they share hot keys, whose version chains grow, or they are parked while later rounds supply old
 * snapshots, open transactions and intervening commits. Some epochs do neither, because other bugs
 * need a database with no old transaction.
 *
 * @param minimumParkSteps 0 if no round is parked
 * @param isClearing whether all keys are deleted every round or two
 */
record Epoch(int endStep, boolean hasHotKeys, int minimumParkSteps, boolean isClearing) {
  /** Parking the first rounds of a run would only delay their results. */
  static final Epoch FIRST = new Epoch(300, false, 0, false);

  private static final int MINIMUM_STEPS = 150;
  private static final int MAXIMUM_STEPS = 6_000;

  /** Draws the epoch that starts at {@code stepIndex}. Epochs lengthen as the run proceeds. */
  static Epoch drawEpoch(Settings settings, boolean mayClear, int stepIndex, SeededRandom random) {
    int stepLimit = Math.min(MAXIMUM_STEPS, MINIMUM_STEPS + stepIndex / 4);
    boolean isClearing = mayClear && settings.isEnabled(Parameter.CLEARING);
    boolean hasHotKeys = !isClearing && settings.isEnabled(Parameter.HOT_KEYS);
    return new Epoch(
        stepIndex + random.drawInteger(stepLimit / 2, stepLimit),
        hasHotKeys,
        hasHotKeys || isClearing ? 0 : settings.getValue(Parameter.OVERLAP),
        isClearing);
  }

  /** Returns the steps to park the round that starts at {@code stepIndex}; 0 for none. */
  int drawParkSteps(int stepIndex, SeededRandom random) {
    return minimumParkSteps == 0
        ? 0
        : random.drawPareto(minimumParkSteps, 2 * (endStep - stepIndex));
  }
}
