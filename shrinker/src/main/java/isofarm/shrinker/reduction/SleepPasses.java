package isofarm.shrinker.reduction;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.FaultEdits;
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

  /** More sleeps are shortened singly only after the removals, with which most of them go. */
  private static final int FEW_SLEEPS = 4;

  private SleepPasses() {}

  /** Gives many sleeps one limit, so that one timer keeps firing in each of them. */
  static void shortenAllSleeps(Reduction reduction) throws InterruptedException {
    Schedule start = reduction.getSchedule();
    if (!Neighborhood.hasMembers(start)
        || countLongSleeps(start) <= FEW_SLEEPS
        || !reduction.markEdit(SleepPasses.class)) {
      return;
    }
    for (long limit = MIN_SHORTENED_MILLIS / DIVISOR * 2;
        limit <= Integer.MAX_VALUE;
        limit *= DIVISOR) {
      int millis = (int) limit;
      Schedule shortened =
          start.mapSteps(step -> getMillis(step) > millis ? createSleep(millis) : step);
      if (2 * FaultEdits.countSleepMillis(shortened) > FaultEdits.countSleepMillis(start)
          || reduction.adoptVariant(shortened)) {
        return;
      }
    }
  }

  static void shortenFewSleeps(Reduction reduction) throws InterruptedException {
    if (countLongSleeps(reduction.getSchedule()) <= FEW_SLEEPS) {
      shortenSleeps(reduction);
    }
  }

  private static long countLongSleeps(Schedule schedule) {
    return schedule.getSteps().stream()
        .filter(step -> getMillis(step) >= MIN_SHORTENED_MILLIS)
        .count();
  }

  private static int getMillis(Step step) {
    return step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0;
  }

  private static Step createSleep(int millis) {
    return new Step(0, new Action.Sleep(millis), Reply.OK, 0);
  }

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
      steps.set(index, createSleep((int) millis));
      if (reduction.adoptVariant(schedule.withSteps(steps))) {
        return;
      }
    }
  }
}
