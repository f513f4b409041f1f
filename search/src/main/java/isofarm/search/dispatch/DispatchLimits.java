package isofarm.search.dispatch;

/**
 * The bounds of one run.
 *
 * @param operationCount the number of operations after which no further program is admitted
 * @param raceWidth the most statements that are released together; {@link #UNSCHEDULED} never waits
 *     for quiescence
 * @param spanLimit the lifetime limit that earlier runs inferred, in steps; 0 for none
 */
public record DispatchLimits(int sessionCount, int operationCount, int raceWidth, int spanLimit) {
  public static final int UNSCHEDULED = Integer.MAX_VALUE;
}
