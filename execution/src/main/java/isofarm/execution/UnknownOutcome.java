package isofarm.execution;

import isofarm.history.proof.TargetFailure;

/**
 * The first commit with an unknown outcome, or the first connection that the target closed, with
 * one text and outside a fault. A correct target may do either by chance.
 *
 * @param failure what the outcome is reported as, if it replays
 * @param stepCount the number of steps released when step {@code stepIndex} got its reply
 * @param idleMillis how long the closed connection had been idle; 0 if too short for an idle
 *     timeout
 */
public record UnknownOutcome(
    TargetFailure failure, int stepIndex, int stepCount, long idleMillis) {}
