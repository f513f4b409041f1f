package isofarm.history.run;

/**
 * The timeouts of a build, as measured during a fault.
 *
 * @param failoverMillis the time from the loss of a node until the others commit again
 * @param longestMillis the time after which the last blocked statement got a reply
 */
public record TargetTimeouts(int failoverMillis, int longestMillis) {}
