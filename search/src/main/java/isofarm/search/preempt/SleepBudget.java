package isofarm.search.preempt;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;

/**
 * Decides when and how long a run sleeps, so that timers fire. Virtual time costs as much as the
 * target does while it is idle, which the hits measure without a real clock.
 */
final class SleepBudget {
  private static final int STEPS_PER_SLEEP = 20;
  private static final int MIN_MILLIS = 500;
  private static final int MAX_SHORT_MILLIS = 5_000;
  private static final int MAX_MILLIS = 310_000;
  private static final int LONG_PERCENT = 20;

  /** The sleeps may have as many hits as the statements, and this many more. */
  private static final int INITIAL_HIT_COUNT = 10_000;

  /** Bounds the hits of one long sleep. */
  private static final int MAX_HIT_COUNT = 5_000;

  private static final int GROWTH_FACTOR = 4;

  private final SeededRandom random;
  private long remainingHitCount = INITIAL_HIT_COUNT;
  private int longMillis = 2 * MAX_SHORT_MILLIS;
  private int nextStepIndex;

  /** The sums over the armed sleeps that no preemption has ended. */
  private long sleptMillis;

  private long sleptHitCount;

  SleepBudget(SeededRandom random) {
    this.random = random;
  }

  /** Returns whether a sleep of {@code millis} is meant for the timers that short ones miss. */
  static boolean isLong(int millis) {
    return millis > MAX_SHORT_MILLIS;
  }

  /** Returns the length of a sleep before step {@code stepIndex}, or 0. */
  int drawSleepMillis(int stepIndex) {
    if (remainingHitCount <= 0 || stepIndex < nextStepIndex) {
      return 0;
    }
    nextStepIndex = stepIndex + random.drawInteger(1, 2 * STEPS_PER_SLEEP);
    return drawSleepMillis();
  }

  /** Returns the length of a sleep, or 0 if the run cannot afford one. */
  int drawSleepMillis() {
    if (remainingHitCount <= 0) {
      return 0;
    }
    return remainingHitCount > MAX_HIT_COUNT && random.drawChance(LONG_PERCENT)
        ? longMillis
        : random.drawLogUniform(MIN_MILLIS, MAX_SHORT_MILLIS);
  }

  /** Returns the length of a sleep without preemptions, which costs a tenth of an armed one. */
  int drawLongMillis() {
    long affordableMillis = MAX_HIT_COUNT * sleptMillis / (1 + sleptHitCount);
    return random.drawLogUniform(
        MAX_SHORT_MILLIS,
        (int) Math.min(MAX_MILLIS, GROWTH_FACTOR * Math.max(longMillis, affordableMillis)));
  }

  /** Records the hits of an armed step. {@code isPreempted} if one of them has ended it. */
  void recordStep(Action action, boolean isPreempted, int hitCount) {
    if (!(action instanceof Action.Sleep sleep)) {
      remainingHitCount += hitCount;
      return;
    }
    remainingHitCount -= hitCount;
    if (!isPreempted) {
      sleptMillis += sleep.millis();
      sleptHitCount += hitCount;
    }
    if (!isPreempted && isLong(sleep.millis())) {
      double factor = Math.min(GROWTH_FACTOR, MAX_HIT_COUNT / (1.0 + hitCount));
      longMillis =
          Math.min(MAX_MILLIS, Math.max(2 * MAX_SHORT_MILLIS, (int) (factor * sleep.millis())));
    }
  }
}
