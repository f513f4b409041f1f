package isofarm.search.dispatch;

import isofarm.search.swarm.SeededRandom;

/**
 * Decides how long a statement stays at a pause point. Each stage favors a random subset of the
 * points, by name, so that frequent points do not crowd out rare ones.
 */
final class PausePolicy {
  private static final int FAVORED_PERCENT = 80;
  private static final int UNFAVORED_PERCENT = 8;
  private static final int MINIMUM_PAUSE_STEPS = 3;
  private static final int MAXIMUM_PAUSE_STEPS = 200;

  private final SeededRandom random;
  private int salt;

  PausePolicy(SeededRandom random) {
    this.random = random;
  }

  void redrawFavoredPoints() {
    salt = random.drawIndex(Integer.MAX_VALUE);
  }

  /** Returns the number of steps to stay paused at {@code point}; 0 resumes at once. */
  int drawPauseSteps(String point) {
    boolean isFavored = new SeededRandom(((long) salt << 32) + point.hashCode()).drawChance(45);
    if (!random.drawChance(isFavored ? FAVORED_PERCENT : UNFAVORED_PERCENT)) {
      return 0;
    }
    return random.drawChance(20)
        ? random.drawInteger(1, MINIMUM_PAUSE_STEPS)
        : random.drawPareto(MINIMUM_PAUSE_STEPS, MAXIMUM_PAUSE_STEPS);
  }
}
