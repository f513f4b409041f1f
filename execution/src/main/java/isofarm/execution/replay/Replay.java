package isofarm.execution.replay;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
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
 * @param repetitions null unless the schedule is a race block; {@code steps} are then its usual
 *     trace
 * @param traceHash null unless a sandbox started with the schedule's seed, and nothing in it
 *     depended on real time
 * @param locations empty unless a preemption has the move {@code SIMILAR} and the rank 0; then that
 *     preemption at each location of its step, the most similar first
 */
public record Replay(
    List<Step> steps,
    int[] sourceIndexes,
    int firstDivergentStep,
    List<TargetFailure> failures,
    boolean isComplete,
    String targetLog,
    @Nullable Repetitions repetitions,
    @Nullable String traceHash,
    List<Action.Preempt> locations) {
  public Replay(
      List<Step> steps,
      int[] sourceIndexes,
      int firstDivergentStep,
      List<TargetFailure> failures,
      boolean isComplete,
      String targetLog,
      @Nullable Repetitions repetitions) {
    this(
        steps,
        sourceIndexes,
        firstDivergentStep,
        failures,
        isComplete,
        targetLog,
        repetitions,
        null,
        List.of());
  }

  public Replay withLocations(List<Action.Preempt> newLocations) {
    return new Replay(
        steps,
        sourceIndexes,
        firstDivergentStep,
        failures,
        isComplete,
        targetLog,
        repetitions,
        traceHash,
        newLocations);
  }

  public Replay withTraceHash(@Nullable String hash) {
    return new Replay(
        steps,
        sourceIndexes,
        firstDivergentStep,
        failures,
        isComplete,
        targetLog,
        repetitions,
        hash,
        locations);
  }

  public Replay(
      List<Step> steps,
      int[] sourceIndexes,
      int firstDivergentStep,
      List<TargetFailure> failures,
      boolean isComplete,
      String targetLog) {
    this(steps, sourceIndexes, firstDivergentStep, failures, isComplete, targetLog, null);
  }

  /**
   * Returns the distinct traces of a race block, most frequent first, or else this replay alone.
   */
  public List<Repetitions.Trace> listTraces() {
    return repetitions == null
        ? List.of(new Repetitions.Trace(this, 1))
        : repetitions.traces().stream()
            .sorted(Comparator.comparingInt(Repetitions.Trace::count).reversed())
            .toList();
  }

  /** Returns whether this replay of a race block lacked the suspensions that its count assumes. */
  public boolean lacksSuspensions() {
    return repetitions != null
        && repetitions.raceCounts().showsRefusal()
        && RaceBlock.fromSchedule(steps).orElseThrow().repeat().suspendedPercent() > 0;
  }

  /** Applies {@code mapping}, which keeps each step's index, to the steps of every trace. */
  public Replay mapSteps(UnaryOperator<List<Step>> mapping) {
    Repetitions mapped =
        repetitions == null
            ? null
            : new Repetitions(
                repetitions.count(),
                repetitions.traces().stream()
                    .map(
                        each ->
                            new Repetitions.Trace(each.replay().mapSteps(mapping), each.count()))
                    .toList(),
                repetitions.raceCounts());
    return new Replay(
        mapping.apply(steps),
        sourceIndexes,
        firstDivergentStep,
        failures,
        isComplete,
        targetLog,
        mapped,
        traceHash,
        locations);
  }

  /** Returns the failure that ended the replay, or else the first error reply, or else null. */
  public @Nullable TargetFailure failure() {
    return failures.isEmpty() ? null : failures.get(isComplete ? 0 : failures.size() - 1);
  }

  /** Returns this result with {@code newSteps}, which correspond to {@code steps} one to one. */
  public Replay withSteps(List<Step> newSteps) {
    return new Replay(
        newSteps,
        sourceIndexes,
        firstDivergentStep,
        failures,
        isComplete,
        targetLog,
        repetitions,
        traceHash,
        locations);
  }
}
