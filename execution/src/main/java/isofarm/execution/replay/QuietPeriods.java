package isofarm.execution.replay;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.List;

/** Lets a replay that supports no claim skip the wait of each {@link Action.Quiesce} step. */
public final class QuietPeriods {
  private static final Step EMPTY_PERIOD = new Step(0, new Action.Quiesce(0), Reply.OK, 0);

  private QuietPeriods() {}

  static boolean isQuietPeriod(Step step) {
    return step.action() instanceof Action.Quiesce period && period.millis() > 0;
  }

  public static List<Step> removeWaits(List<Step> schedule) {
    return schedule.stream().map(step -> isQuietPeriod(step) ? EMPTY_PERIOD : step).toList();
  }

  /** Returns {@code replay}, which ran without waits, with the periods of {@code schedule}. */
  public static Replay restoreWaits(List<Step> schedule, Replay replay) {
    List<Step> periods =
        schedule.stream().filter(step -> step.action() instanceof Action.Quiesce).toList();
    return replay.mapSteps(
        steps -> {
          var remaining = periods.iterator();
          return steps.stream()
              .map(step -> step.action() instanceof Action.Quiesce ? remaining.next() : step)
              .toList();
        });
  }
}
