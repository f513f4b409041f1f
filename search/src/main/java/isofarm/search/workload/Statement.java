package isofarm.search.workload;

import isofarm.history.step.Request;
import org.jspecify.annotations.Nullable;

/**
 * One request of a program.
 *
 * @param key the key that an operation was generated for, where later generation needs it
 * @param rank the position in a precomputed interleaving; lower ranks are released first
 * @param sleepSteps how many steps of other programs to let pass before this one
 */
public record Statement(Request request, @Nullable Key key, double rank, int sleepSteps) {
  public Statement(Request request) {
    this(request, null, 0, 0);
  }

  Statement withRank(double newRank) {
    return new Statement(request, key, newRank, sleepSteps);
  }
}
