package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;

/**
 * A commit with an unknown outcome, or a connection that the target closed, outside a fault. A
 * correct target may rarely do either.
 *
 * @param failure what the outcome is reported as, if it is too frequent
 * @param isClosed whether the target closed the connection, instead of answering {@code -UNKNOWN}
 * @param stepCount the number of steps released when step {@code stepIndex} got its reply
 * @param idleMillis how long the closed connection had been idle; 0 if too short for an idle
 *     timeout
 */
public record UnknownOutcome(
    TargetFailure failure,
    Verb verb,
    boolean isClosed,
    int stepIndex,
    int stepCount,
    long idleMillis) {
  /** Returns whether a recorded step of {@code schedule} has an outcome of this kind. */
  public boolean isRecordedIn(List<Step> schedule) {
    return failure instanceof TargetFailure.ErrorReply error
        && schedule.stream().anyMatch(error::isUnknownOutcomeOf);
  }
}
