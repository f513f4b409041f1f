package isofarm.shrinker.exchange;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.base.EnumNames;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Kill;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Edits that give the last fault of a schedule a form that other cases can have too. */
final class FaultForms {
  /** Each position is a deletion or a renaming, whose order does not depend on the workload. */
  private static final List<Kill.Output> OUTPUTS =
      List.of(Kill.Output.DELETION, Kill.Output.RENAME);

  private static final int MAX_OUTPUT_COUNT = 2;

  /** Lets the work finish that a kill at the end of a sleep has interrupted. */
  private static final int SETTLE_MILLIS = 50;

  private FaultForms() {}

  /**
   * Returns the index of the last kill, power loss or disk error, or -1. A kill that ends a disk
   * error belongs to that.
   */
  static int findLastFault(Schedule schedule) {
    int lastIndex = -1;
    boolean hasOpenError = false;
    for (int index = 0; index < schedule.countSteps(); index++) {
      Action action = schedule.getStep(index).action();
      if (action instanceof Action.DiskError
          || (action instanceof Kill kill && (kill.losesPower() || !hasOpenError))) {
        lastIndex = index;
      }
      hasOpenError = action instanceof Action.DiskError || (hasOpenError && !isRestart(action));
    }
    return lastIndex;
  }

  /** Returns the index of the first restart after {@code index}, or -1. */
  private static int findRestart(Schedule schedule, int index) {
    return IntStream.range(index, schedule.countSteps())
        .filter(each -> isRestart(schedule.getStep(each).action()))
        .findFirst()
        .orElse(-1);
  }

  private static boolean isRestart(Action action) {
    return action instanceof Action.Start || action instanceof Action.RepairDisk;
  }

  /** Replaces a last power loss or disk error by a kill, which both include. */
  static Optional<Schedule> weakenToKill(Schedule schedule) {
    int index = findLastFault(schedule);
    Action fault = index < 0 ? null : schedule.getStep(index).action();
    ScheduleEditor editor = new ScheduleEditor(schedule);
    if (fault instanceof Kill kill && kill.losesPower()) {
      Kill plain =
          new Kill(kill.node()).withOutputCount(kill.countedOutput(), kill.afterOutputCount());
      return Optional.of(
          editor.removeStep(index).insertAfter(index, createStep(0, plain)).buildSchedule());
    } else if (fault instanceof Action.DiskError error && findRestart(schedule, index) >= 0) {
      // What the error has failed would otherwise succeed.
      int endIndex = findRestart(schedule, index);
      IntStream.rangeClosed(index, endIndex)
          .filter(each -> !(schedule.getStep(each).action() instanceof Action.Connect))
          .forEach(editor::removeStep);
      Kill kill = new Kill(error.node());
      return Optional.of(
          editor
              .insertAfter(index, createStep(0, kill))
              .insertAfter(index, createStep(0, kill.createEnd()))
              .buildSchedule());
    }
    return Optional.empty();
  }

  /**
   * Returns the schedules whose last kill falls into the sleep before its restart: first at its
   * end, and then after each deletion and renaming. There are none without such a sleep.
   */
  static List<Schedule> listKillPositions(Schedule schedule) {
    int index = findLastFault(schedule);
    if (index < 0 || !(schedule.getStep(index).action() instanceof Kill kill)) {
      return List.of();
    }
    int sleepIndex = findRestart(schedule, index) - 1;
    sleepIndex -= sleepIndex == index ? 1 : 0;
    if (sleepIndex < 0 || !(schedule.getStep(sleepIndex).action() instanceof Action.Sleep sleep)) {
      return List.of();
    }
    List<Schedule> schedules = new ArrayList<>();
    Step longer = Overlaps.createSleep(sleep.millis() + SETTLE_MILLIS);
    schedules.add(
        replaceSleep(
            schedule,
            index,
            sleepIndex,
            longer,
            createStep(0, kill.withOutputCount(Kill.Output.ANY, 0))));
    for (Kill.Output output : OUTPUTS) {
      for (int count = 1; count <= MAX_OUTPUT_COUNT; count++) {
        schedules.add(
            replaceSleep(
                schedule,
                index,
                sleepIndex,
                createStep(0, kill.withOutputCount(output, count)),
                longer));
      }
    }
    return schedules;
  }

  /** Names the last kill of one of {@link #listKillPositions}. */
  static String describeKill(Schedule schedule) {
    Kill kill = (Kill) schedule.getStep(findLastFault(schedule)).action();
    return "a %s of node %d after %s %d"
        .formatted(
            kill.getName(),
            kill.node(),
            EnumNames.formatName(kill.countedOutput()),
            kill.afterOutputCount());
  }

  private static Schedule replaceSleep(
      Schedule schedule, int killIndex, int sleepIndex, Step first, Step second) {
    return new ScheduleEditor(schedule)
        .removeStep(killIndex)
        .removeStep(sleepIndex)
        .insertAfter(sleepIndex, first)
        .insertAfter(sleepIndex, second)
        .buildSchedule();
  }
}
