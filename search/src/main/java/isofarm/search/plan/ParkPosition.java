package isofarm.search.plan;

import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Program;

/** The step of a round after which other rounds or a build-up run. */
@FunctionalInterface
interface ParkPosition {
  /** Is called once for each reply of the round, until it returns true. */
  boolean isReached(Program program, Verb verb);

  /**
   * Draws the first commit, the commit of a later writer, or any of the first steps. A commit
   * leaves the most for a target to remember.
   */
  static ParkPosition drawPosition(int stepCount, SeededRandom random) {
    return switch (random.drawWeightedIndex(new int[] {50, 25, 25})) {
      case 0 -> (program, verb) -> verb == Verb.COMMIT;
      case 1 ->
          afterMatches(2, (program, verb) -> verb == Verb.COMMIT && program.hasVerb(Verb::isWrite));
      default -> afterMatches(random.drawInteger(1, stepCount * 3 / 4), (program, verb) -> true);
    };
  }

  private static ParkPosition afterMatches(int count, ParkPosition position) {
    return new ParkPosition() {
      private int matchCount;

      @Override
      public boolean isReached(Program program, Verb verb) {
        return position.isReached(program, verb) && ++matchCount >= count;
      }
    };
  }
}
