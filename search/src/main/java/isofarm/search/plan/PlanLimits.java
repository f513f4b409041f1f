package isofarm.search.plan;

/**
 * What a run of rounds may spend.
 *
 * @param extraSessionCount how many connections a build-up may open beyond the run's sessions
 * @param sleepMillis the length of the run's one sleep
 */
public record PlanLimits(int operationCount, int extraSessionCount, int sleepMillis) {}
