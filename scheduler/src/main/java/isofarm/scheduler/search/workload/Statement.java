package isofarm.scheduler.search.workload;

import isofarm.history.step.Request;

/**
 * One request of a program.
 *
 * @param rank the position in a precomputed interleaving; lower ranks are released first
 * @param sleepSteps how many steps of other programs to let pass before this one
 */
public record Statement(Request request, double rank, int sleepSteps) {
  public Statement(Request request) {
    this(request, 0, 0);
  }

  Statement withRank(double newRank) {
    return new Statement(request, newRank, sleepSteps);
  }
}
