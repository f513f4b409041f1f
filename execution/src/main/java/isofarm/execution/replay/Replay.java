package isofarm.execution.replay;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one replay.
 *
 * @param steps what was released and answered
 * @param sourceIndexes for each of {@code steps}, its index in the schedule, or -1 if the replay
 *     added it
 * @param firstDivergentStep the index in the schedule of the first step whose reply or blocking
 *     differed, or -1
 * @param failures each distinct error reply, and then the failure that ended the replay, if any
 * @param isComplete false if the last of {@code failures} ended the replay
 * @param targetLog the end of the target's log
 */
public record Replay(
    List<Step> steps,
    int[] sourceIndexes,
    int firstDivergentStep,
    List<TargetFailure> failures,
    boolean isComplete,
    String targetLog) {
  /** Returns the failure that ended the replay, or else the first error reply, or else null. */
  public @Nullable TargetFailure failure() {
    return failures.isEmpty() ? null : failures.get(isComplete ? 0 : failures.size() - 1);
  }

  /** Returns this result with {@code newSteps}, which correspond to {@code steps} one to one. */
  public Replay withSteps(List<Step> newSteps) {
    return new Replay(newSteps, sourceIndexes, firstDivergentStep, failures, isComplete, targetLog);
  }
}
