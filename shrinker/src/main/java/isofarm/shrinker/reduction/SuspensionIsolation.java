package isofarm.shrinker.reduction;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.history.step.Action;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.BlockedSteps;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.schedule.SingleSuspension;
import isofarm.shrinker.schedule.Unit;
import java.util.List;

/**
 * A race with a timer needs one suspension, during which the timer fires. A finding often has that
 * only by coincidence: other suspensions hold the timer's thread, or take exactly the right time.
 * Each of those is then needed, and would name a group. This pass keeps one suspension, and moves
 * the timer into it.
 */
final class SuspensionIsolation {
  /** Fires every timer of up to a second, and is shorter than a suspension can be. */
  private static final int INNER_SLEEP_MILLIS = 1_100;

  private static final int MAX_CANDIDATE_COUNT = 4;

  private SuspensionIsolation() {}

  /** Returns whether a schedule with one suspension has replaced the current one. */
  static boolean isolateSuspension(Reduction reduction) throws InterruptedException {
    Recording current = reduction.getCurrent();
    List<Suspension> suspensions = PreemptionPasses.listSuspensions(reduction);
    // An empty transaction that the failure needs only takes time, as a sleep does.
    List<Unit> empty =
        reduction.listRoots().stream()
            .filter(root -> root.kind() == Unit.Kind.TRANSACTION && root.children().isEmpty())
            .toList();
    // A background thread starts its own timer, but can race with a second one.
    if ((empty.isEmpty() && !current.schedule().hasAction(Action.Sleep.class::isInstance))
        || (suspensions.size() == 1
            && reduction.getRate() == 1
            && (suspensions.get(0).preempt().background()
                || sumInnerSleeps(current.schedule(), suspensions.get(0)) > 0))) {
      return false;
    }
    List<Schedule> candidates =
        SingleSuspension.listByRelevance(current, MAX_CANDIDATE_COUNT).stream()
            .map(single -> FaultEdits.mergeSleeps(moveTimer(removeEmpty(single, empty))))
            .toList();
    return reduction.getRate() < 1
        ? reduction.adoptReliableCandidate(candidates, Precision.REDUCTION)
        : adoptFirstVariant(reduction, candidates);
  }

  /** Keeps the transaction of the suspended statement. */
  private static Schedule removeEmpty(SingleSuspension single, List<Unit> empty) {
    Schedule original = single.recording().schedule();
    Schedule isolated = single.createSchedule(true, 0);
    ScheduleEditor editor = new ScheduleEditor(isolated);
    empty.stream()
        .filter(unit -> !unit.stepIndexes().contains(single.kept().originIndex()))
        .flatMapToInt(unit -> unit.stepIndexes().intStream())
        .forEach(index -> editor.removeStep(isolated.findIndex(original.getId(index))));
    return editor.buildSchedule();
  }

  private static boolean adoptFirstVariant(Reduction reduction, List<Schedule> candidates)
      throws InterruptedException {
    for (Schedule candidate : candidates) {
      if (reduction.adoptVariant(candidate)) {
        return true;
      }
    }
    return false;
  }

  private static Schedule moveTimer(Schedule schedule) {
    Suspension suspension = Suspension.listSuspensions(schedule.getSteps()).get(0);
    ScheduleEditor editor = new ScheduleEditor(schedule);
    int sleepIndex = suspension.originIndex();
    while (sleepIndex > 0 && !(schedule.getStep(sleepIndex).action() instanceof Action.Sleep)) {
      sleepIndex--;
    }
    if (sleepIndex < suspension.originIndex()) {
      BlockedSteps.postponeTimer(editor, schedule, sleepIndex, suspension.endIndex() - 1);
    }
    int millis = INNER_SLEEP_MILLIS - sumInnerSleeps(schedule, suspension);
    if (millis > 0) {
      editor.insertAfter(suspension.endIndex() - 1, createStep(0, new Action.Sleep(millis)));
    }
    return editor.buildSchedule();
  }

  private static int sumInnerSleeps(Schedule schedule, Suspension suspension) {
    return schedule.getSteps().subList(suspension.index(), suspension.endIndex()).stream()
        .mapToInt(step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
        .sum();
  }
}
