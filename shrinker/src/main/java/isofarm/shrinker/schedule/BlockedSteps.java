package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces a suspension or a held disk by its effect on the statements that it has blocked. */
public final class BlockedSteps {
  /** The end of a sleep, in which its timer fires. */
  private static final int TIMER_MILLIS = 20;

  private BlockedSteps() {}

  /**
   * If the step at {@code sleepIndex} is a sleep, makes the timer at its end fire after the step at
   * {@code laterIndex} instead.
   */
  public static void postponeTimer(
      ScheduleEditor editor, Schedule schedule, int sleepIndex, int laterIndex) {
    if (schedule.getStep(sleepIndex).action() instanceof Action.Sleep sleep
        && sleep.millis() > TIMER_MILLIS) {
      editor
          .removeStep(sleepIndex)
          .insertAfter(sleepIndex - 1, createSleep(sleep.millis() - TIMER_MILLIS))
          .insertAfter(laterIndex, createSleep(2 * TIMER_MILLIS));
    }
  }

  private static Step createSleep(int millis) {
    return ScheduleEditor.createStep(0, new Action.Sleep(millis));
  }

  /**
   * Returns {@code schedule} without {@code blocker}. The statements that had no reply at its end
   * are released there instead, in their order.
   *
   * @param isRaced whether each is released without waiting for the previous one
   */
  public static Schedule releaseAtEnd(Schedule schedule, Unit blocker, boolean isRaced) {
    int endIndex =
        blocker.stepIndexes().size() > 1 ? blocker.stepIndexes().getInt(1) : schedule.countSteps();
    IntList blocked =
        IntArrayList.toList(
            IntStream.range(0, endIndex)
                .filter(index -> schedule.getStep(index).isRequest())
                .filter(index -> index + schedule.getStep(index).delay() >= endIndex));
    ScheduleEditor editor = new ScheduleEditor(schedule).removeSteps(blocker.stepIndexes());
    if (schedule.getStep(blocker.getFirstIndex()).action() instanceof Action.Preempt) {
      postponeTimer(editor, schedule, blocker.getFirstIndex() - 1, endIndex);
    }
    Schedule moved = editor.moveSteps(blocked, endIndex).buildSchedule();
    if (!isRaced || blocked.isEmpty()) {
      return moved;
    }
    List<Step> steps = new ArrayList<>(moved.getSteps());
    int firstIndex = moved.findIndex(schedule.getId(blocked.getInt(0)));
    int lastIndex = firstIndex + blocked.size() - 1;
    for (int index = firstIndex; index < lastIndex; index++) {
      Step step = steps.get(index);
      steps.set(
          index,
          new Step(step.session(), step.action(), step.reply(), lastIndex - index, true, null));
    }
    return moved.withSteps(steps);
  }
}
