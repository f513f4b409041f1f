package isofarm.execution.replay;

import isofarm.execution.Executor;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.TargetFailure;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Replays one schedule on one instance. */
public final class ScheduleReplay {
  private ScheduleReplay() {}

  /** Runs {@code schedule} to its end, or until the target fails, tolerating any divergence. */
  public static Replay replaySchedule(
      Instance instance, List<Step> schedule, ReplayObserver observer) throws InterruptedException {
    ScheduleSource source = new ScheduleSource(schedule, observer);
    Executor executor = new Executor(instance, source);
    executor.executeAllSteps();
    List<Step> steps = executor.getSteps();
    int[] sourceIndexes = Arrays.copyOf(source.buildSourceIndexes(), steps.size());
    TargetFailure failure = executor.getFailure();
    return new Replay(
        steps,
        sourceIndexes,
        findFirstDivergentStep(schedule, steps, sourceIndexes),
        failure == null ? null : failure.cause(),
        failure == null ? instance.readLog() : failure.log());
  }

  /** Returns {@code steps} with the SQL text of each request, if {@code instance} speaks SQL. */
  public static List<Step> attachSql(Instance instance, List<Step> steps) {
    return steps.stream()
        .map(
            step ->
                new Step(
                    step.session(),
                    step.request(),
                    step.reply(),
                    step.delay(),
                    step.raced(),
                    instance.formatSql(step.request())))
        .toList();
  }

  private static int findFirstDivergentStep(
      List<Step> schedule, List<Step> steps, int[] sourceIndexes) {
    BitSet matchingIndexes = new BitSet(schedule.size());
    for (int index = 0; index < steps.size(); index++) {
      int sourceIndex = sourceIndexes[index];
      if (sourceIndex != ScheduleSource.ADDED_STEP) {
        matchingIndexes.set(sourceIndex, matchesRecording(schedule, sourceIndex, steps.get(index)));
      }
    }
    int firstDivergentStep = matchingIndexes.nextClearBit(0);
    return firstDivergentStep < schedule.size() ? firstDivergentStep : -1;
  }

  private static boolean matchesRecording(List<Step> schedule, int scheduleIndex, Step replayed) {
    Step recorded = schedule.get(scheduleIndex);
    boolean endsWithSchedule = scheduleIndex + recorded.delay() >= schedule.size() - 1;
    if (endsWithSchedule && recorded.reply().equals(Reply.CLOSED)) {
      // The recording was cut before this step's reply, so there is nothing to compare.
      return true;
    }
    return recorded.isBlocked() == replayed.isBlocked()
        && Traces.areEquivalentReplies(recorded.reply(), replayed.reply());
  }
}
