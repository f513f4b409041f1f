package isofarm.shrinker.exchange;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.base.EnumNames;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Kill;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Edits that give the last fault of a schedule a form that other cases can have too. */
final class FaultForms {
  /** Each position is a deletion or a renaming, whose order does not depend on the workload. */
  private static final List<Kill.Output> OUTPUTS =
      List.of(Kill.Output.DELETION, Kill.Output.RENAME);

  private static final int MAX_OUTPUT_COUNT = 2;

  /** Covers the writes and syncs of a flush and of the compaction that follows it. */
  private static final int MAX_ANY_OUTPUT_COUNT = 32;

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

  /** Returns the schedules whose last kill falls after each deletion and renaming of its sleep. */
  static List<Schedule> listKillPositions(Schedule schedule) {
    return OUTPUTS.stream()
        .flatMap(
            output ->
                IntStream.rangeClosed(1, MAX_OUTPUT_COUNT)
                    .mapToObj(count -> moveKill(schedule, output, count)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the schedules whose last kill falls after each output of its sleep, in their order. */
  static List<Schedule> listKillsAtAnyOutput(Schedule schedule) {
    return IntStream.rangeClosed(1, MAX_ANY_OUTPUT_COUNT)
        .mapToObj(count -> moveKill(schedule, Kill.Output.ANY, count))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the schedule whose last kill follows the work of its sleep. */
  static Optional<Schedule> settleBeforeKill(Schedule schedule) {
    return moveKill(schedule, Kill.Output.ANY, 0);
  }

  /** Returns the deletion or renaming at which the last fault falls, if it is such a kill. */
  static Optional<Kill.Output> findCountedOutput(Schedule schedule) {
    return schedule.getStep(findLastFault(schedule)).action() instanceof Kill kill
        ? Optional.of(kill.countedOutput()).filter(OUTPUTS::contains)
        : Optional.empty();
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

  /** Returns nothing unless the last step before the restart, apart from the kill, is a sleep. */
  private static Optional<Schedule> moveKill(Schedule schedule, Kill.Output output, int count) {
    int index = findLastFault(schedule);
    if (index < 0 || !(schedule.getStep(index).action() instanceof Kill kill)) {
      return Optional.empty();
    }
    int sleepIndex = findRestart(schedule, index) - 1;
    sleepIndex -= sleepIndex == index ? 1 : 0;
    if (sleepIndex < 0 || !(schedule.getStep(sleepIndex).action() instanceof Action.Sleep sleep)) {
      return Optional.empty();
    }
    Step moved = createStep(0, kill.withOutputCount(output, count));
    Step longer = Overlaps.createSleep(sleep.millis() + SETTLE_MILLIS);
    return Optional.of(
        new ScheduleEditor(schedule)
            .removeStep(index)
            .removeStep(sleepIndex)
            .insertAfter(sleepIndex, count > 0 ? moved : longer)
            .insertAfter(sleepIndex, count > 0 ? longer : moved)
            .buildSchedule());
  }
}
