package isofarm.search.plan;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a run of rounds may spend.
 *
 * @param extraSessionCount how many connections a build-up may open beyond the run's sessions
 * @param sleepMillis the length of a native run's one sleep
 * @param virtualSleeps null unless the run has virtual time
 */
public record PlanLimits(
    int operationCount,
    int extraSessionCount,
    int sleepMillis,
    @Nullable VirtualSleeps virtualSleeps) {
  public PlanLimits(int operationCount, int extraSessionCount, int sleepMillis) {
    this(operationCount, extraSessionCount, sleepMillis, null);
  }

  /**
   * The sleeps of a sandboxed run.
   *
   * @param firstStep the step from which the first is due
   * @param reserveMillis returns the affordable part of a length
   */
  public record VirtualSleeps(int firstStep, IntUnaryOperator reserveMillis) {}
}
