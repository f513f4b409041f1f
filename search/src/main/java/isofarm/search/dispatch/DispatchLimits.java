package isofarm.search.dispatch;

import isofarm.history.run.RaceMode;

/**
 * The bounds of one run.
 *
 * @param operationCount the number of operations after which no further program is admitted
 * @param races with {@code STATEMENTS}, no release waits for quiescence
 * @param spanLimit the lifetime limit that earlier runs inferred, in steps; 0 for none
 */
public record DispatchLimits(int sessionCount, int operationCount, RaceMode races, int spanLimit) {}
