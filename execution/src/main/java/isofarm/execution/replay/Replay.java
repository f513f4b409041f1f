package isofarm.execution.replay;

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
 * @param targetFailure the cause if the target crashed or hung
 * @param targetLog the end of the target's log
 */
public record Replay(
    List<Step> steps,
    int[] sourceIndexes,
    int firstDivergentStep,
    @Nullable String targetFailure,
    String targetLog) {}
