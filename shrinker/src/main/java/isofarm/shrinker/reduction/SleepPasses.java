package isofarm.shrinker.reduction;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Neighborhood;
import java.util.ArrayList;
import java.util.List;

/** Shortens the long sleeps of a sandboxed schedule, whose wake-ups prolong every replay. */
final class SleepPasses {
  /** Shorter sleeps are those of failovers, which the search has chosen by measurement. */
  private static final int MIN_SHORTENED_MILLIS = 3_000;

  /** Leaves a margin above the timer in most cases, so that other seeds fail too. */
  private static final int DIVISOR = 4;

  private SleepPasses() {}

  static void shortenSleeps(Reduction reduction) throws InterruptedException {
    Schedule start = reduction.getSchedule();
    if (start.hasPreemption() && !start.isShort()) {
      return; // Most of its many sleeps go with the steps around them.
    }
    for (int index = 0; Neighborhood.hasMembers(start) && index < start.countSteps(); index++) {
      if (start.getStep(index).action() instanceof Action.Sleep sleep
          && sleep.millis() >= MIN_SHORTENED_MILLIS
          && reduction.markEdit(List.of(SleepPasses.class, start.getId(index)))) {
        shortenSleep(reduction, start.getId(index), sleep.millis());
      }
    }
  }

  /** Tries the lengths in ascending order, in which each costs as much as all earlier ones. */
  private static void shortenSleep(Reduction reduction, int stepId, int recordedMillis)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    int index = schedule.findIndex(stepId);
    for (long millis = MIN_SHORTENED_MILLIS / DIVISOR * 2;
        index >= 0 && 2 * millis <= recordedMillis;
        millis *= DIVISOR) {
      List<Step> steps = new ArrayList<>(schedule.getSteps());
      steps.set(index, new Step(0, new Action.Sleep((int) millis), Reply.OK, 0));
      if (reduction.adoptVariant(schedule.withSteps(steps))) {
        return;
      }
    }
  }
}
