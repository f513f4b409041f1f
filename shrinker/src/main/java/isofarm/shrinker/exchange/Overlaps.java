package isofarm.shrinker.exchange;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Edits of the statements that overlap later steps. A suspension, a held disk call, a raced step
 * and a wait for any of them have one effect: the statement stays in the middle of its code.
 */
final class Overlaps {
  /** The location of a suspension that is still to be chosen. */
  static final Preempt UNKNOWN_POINT = new Preempt(1, "", 1, false, List.of());

  /** No suspension spans a longer sleep. */
  static final int MAX_SLEEP_MILLIS = 1_100;

  /** The end of a sleep, in which a timer can fire during the next statement. */
  private static final int TIMER_MILLIS = 20;

  private static final int MAX_STATEMENT_COUNT = 4;

  private Overlaps() {}

  /**
   * Returns the indexes of the overlapped statements: first those that were blocked, and among them
   * those of the proof.
   */
  static List<Integer> listStatements(Schedule schedule, List<Integer> citedIds) {
    return IntStream.range(0, schedule.countSteps())
        .filter(index -> schedule.getStep(index).isRequest())
        .filter(
            index -> schedule.getStep(index).isBlocked() || findRaceStart(schedule, index) < index)
        .boxed()
        .sorted(
            Comparator.comparing((Integer index) -> !schedule.getStep(index).isBlocked())
                .thenComparing(
                    index -> !citedIds.contains(schedule.getId(findBegin(schedule, index))))
                .thenComparing(index -> !schedule.getStep(index).hasVerb(Verb.COMMIT))
                .thenComparing(Comparator.reverseOrder()))
        .limit(MAX_STATEMENT_COUNT)
        .toList();
  }

  /**
   * Returns the first step that can have run after the statement at {@code index}, or that index.
   * Raced steps reach the target in any order.
   */
  private static int findRaceStart(Schedule schedule, int index) {
    int session = schedule.getStep(index).session();
    int startIndex = index;
    for (int each = index - 1; each >= 0 && schedule.getStep(each).session() != session; each--) {
      Step step = schedule.getStep(each);
      startIndex = step.raced() && each + step.delay() >= index ? each : startIndex;
    }
    return startIndex;
  }

  /** Returns whether a thread or a disk call is suspended during the step at {@code index}. */
  static boolean isOpenAt(Schedule schedule, int index) {
    int openCount = 0;
    for (Step step : schedule.getSteps().subList(0, index)) {
      Action action = step.action();
      if (action instanceof Preempt || action instanceof Action.DiskHold) {
        openCount++;
      } else if (action instanceof Action.ResumeThread || action instanceof Action.ReleaseDisk) {
        openCount--;
      }
    }
    return openCount > 0;
  }

  /** Returns the index of the BEGIN of the statement at {@code index}, or else 0. */
  static int findBegin(Schedule schedule, int index) {
    int session = schedule.getStep(index).session();
    while (index > 0
        && !(schedule.getStep(index).session() == session
            && schedule.getStep(index).hasVerb(Verb.BEGIN))) {
      index--;
    }
    return index;
  }

  /** Returns {@code schedule} without its suspensions, disk holds and races. */
  static Schedule removeOverlaps(Schedule schedule) {
    return createSerialEditor(schedule).buildSchedule();
  }

  private static ScheduleEditor createSerialEditor(Schedule schedule) {
    ScheduleEditor editor =
        new ScheduleEditor(
            schedule.mapSteps(step -> new Step(step.session(), step.action(), step.reply(), 0)));
    Action previous = null;
    for (int index = 0; index < schedule.countSteps(); index++) {
      Action action = schedule.getStep(index).action();
      if (action instanceof Preempt
          || action instanceof Action.ResumeThread
          || action instanceof Action.DiskHold
          || action instanceof Action.ReleaseDisk
          || action instanceof Action.AwaitReplies
          || (action instanceof Action.AwaitRecovery && previous instanceof Action.ReleaseDisk)) {
        editor.removeStep(index);
      }
      previous = action;
    }
    return editor;
  }

  /**
   * Returns the form of {@code schedule} whose only overlap is a suspension of the statement at
   * {@code index}, which lasts until that statement's recorded reply.
   */
  static Form suspendStatement(Schedule schedule, int index) {
    int endIndex = findEnd(schedule, index);
    ScheduleEditor editor = createSerialEditor(schedule);
    editor.insertAfter(index, createStep(0, UNKNOWN_POINT));
    int startIndex = findRaceStart(schedule, index);
    if (startIndex < index) {
      editor.moveStep(index, startIndex - 1);
    }
    int sleepIndex = findLastSleep(schedule, endIndex);
    if (0 <= sleepIndex && sleepIndex < startIndex) {
      int millis = ((Action.Sleep) schedule.getStep(sleepIndex).action()).millis();
      editor
          .removeStep(sleepIndex)
          .insertAfter(sleepIndex, createSleep(Math.max(1, millis - TIMER_MILLIS)));
    }
    if (sleepIndex >= 0) {
      editor.insertAfter(endIndex, createSleep(2 * TIMER_MILLIS));
    }
    Schedule edited =
        editor
            .insertAfter(endIndex, createStep(0, new Action.ResumeThread(UNKNOWN_POINT.id())))
            .buildSchedule();
    Preempt ownPoint =
        Suspension.listSuspensions(schedule.getSteps()).stream()
            .filter(each -> each.originIndex() == index)
            .map(Suspension::preempt)
            .filter(preempt -> !preempt.isMissed())
            .reduce((first, second) -> second)
            .orElse(UNKNOWN_POINT);
    return new Form(edited, Suspension.listSuspensions(edited.getSteps()).get(0), ownPoint, true);
  }

  /** Returns the last step before the reply. One that arrived precedes the kill of its node. */
  private static int findEnd(Schedule schedule, int index) {
    Step step = schedule.getStep(index);
    int endIndex = Math.min(index + step.delay(), schedule.countSteps() - 1);
    return IntStream.range(index, endIndex)
        .filter(each -> schedule.getStep(each + 1).action() instanceof Action.Kill)
        .filter(unused -> !(step.reply() instanceof Reply.Failure))
        .findFirst()
        .orElse(endIndex);
  }

  /** Returns the index of the last sleep up to {@code endIndex}, or -1. */
  static int findLastSleep(Schedule schedule, int endIndex) {
    while (endIndex >= 0 && !(schedule.getStep(endIndex).action() instanceof Action.Sleep)) {
      endIndex--;
    }
    return endIndex;
  }

  /**
   * Returns the schedules in which the statement at {@code index} overlaps only one part of a sleep
   * that no suspension could span. There are none unless it overlaps such a sleep.
   */
  static List<Schedule> listShorterOverlaps(Schedule schedule, int index) {
    int endIndex = findEnd(schedule, index);
    int sleepIndex = findLastSleep(schedule, endIndex);
    List<Schedule> schedules = new ArrayList<>();
    if (sleepIndex > index
        && schedule.getStep(sleepIndex).action() instanceof Action.Sleep sleep
        && sleep.millis() > MAX_SLEEP_MILLIS) {
      // The parts overlap, since the work of a timer takes some time.
      int stride = MAX_SLEEP_MILLIS / 2;
      for (int start = 0; start < Math.min(sleep.millis(), 32 * stride); start += stride) {
        schedules.add(
            new ScheduleEditor(schedule)
                .insertAfter(index - 1, createSleep(start + 1))
                .removeStep(sleepIndex)
                .insertAfter(sleepIndex, createSleep(MAX_SLEEP_MILLIS))
                .buildSchedule());
      }
    }
    return schedules;
  }

  static Step createSleep(int millis) {
    return createStep(0, new Action.Sleep(millis));
  }
}
