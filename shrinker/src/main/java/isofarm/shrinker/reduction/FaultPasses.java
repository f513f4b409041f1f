package isofarm.shrinker.reduction;

import isofarm.config.TargetSpec;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.WeakerFaults;
import isofarm.shrinker.trial.Neighborhood;
import java.util.List;
import java.util.function.Function;

/** The passes that bring the findings of one bug with faults to one form, and so to one group. */
final class FaultPasses {
  /** Each replacement costs a replay, so the needless faults are removed first. */
  private static final int MAX_FAULT_COUNT = 6;

  private static final int TASK_MILLIS = 5;

  /** Exceeds the usual time for which a statement waits for an unavailable node. */
  private static final int FAILED_STATEMENT_MILLIS = 3_000;

  private FaultPasses() {}

  static void weakenFaults(Reduction reduction) throws InterruptedException {
    TargetSpec target = reduction.getContext().evaluator().getTargetSpec();
    while (target != null && weakenOneFault(reduction, target)) {
      // The replacement may have a weaker form too.
    }
  }

  /** An overlap of two writers leaves their order open, and so hides which write a fault lost. */
  static void serializeTransactions(Reduction reduction) throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    if (schedule.isShort() && schedule.hasFault() && reduction.markEdit(Reordering.class)) {
      reduction.adoptCandidate(Reordering.serializeBetweenFaults(schedule));
    }
  }

  /** Between faults, a task may serve only to let time pass, and would then name a group. */
  static void replaceTasksBySleeps(Reduction reduction) throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    if (schedule.isShort()
        && schedule.hasFault()
        && Neighborhood.hasMembers(schedule)
        && schedule.getSteps().stream().anyMatch(step -> step.hasVerb(Verb.MAINTAIN))
        && reduction.markEdit(Verb.MAINTAIN)) {
      Step sleep = ScheduleEditor.createStep(0, new Action.Sleep(TASK_MILLIS));
      reduction.adoptVariant(schedule.mapSteps(step -> step.hasVerb(Verb.MAINTAIN) ? sleep : step));
    }
  }

  /** The same holds for a transaction that commits no write and that the proof does not cite. */
  static void replaceTransactionsBySleeps(Reduction reduction) throws InterruptedException {
    Schedule start = reduction.getSchedule();
    if (!start.isShort() || !start.hasFault() || !Neighborhood.hasMembers(start)) {
      return;
    }
    while (replaceOneTransaction(reduction)) {
      // Each replacement changes the indexes of the other transactions.
    }
  }

  private static boolean replaceOneTransaction(Reduction reduction) throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    for (Unit root : reduction.listRoots()) {
      if (root.kind() == Unit.Kind.TRANSACTION
          && !root.isCited()
          && !root.changesState()
          && reduction.markEdit(List.of(Action.Sleep.class, schedule.getId(root.getFirstIndex())))
          && reduction.adoptVariant(replaceBySleep(schedule, root))) {
        return true;
      }
    }
    return false;
  }

  private static Schedule replaceBySleep(Schedule schedule, Unit transaction) {
    boolean hasWaited =
        transaction
            .stepIndexes()
            .intStream()
            .mapToObj(schedule::getStep)
            .anyMatch(step -> step.isBlocked() || step.reply() instanceof Reply.Failure);
    Action sleep = new Action.Sleep(hasWaited ? FAILED_STATEMENT_MILLIS : TASK_MILLIS);
    return new ScheduleEditor(schedule)
        .removeSteps(transaction.stepIndexes())
        .insertAfter(transaction.getLastIndex(), ScheduleEditor.createStep(0, sleep))
        .buildSchedule();
  }

  private static boolean weakenOneFault(Reduction reduction, TargetSpec target)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    List<Unit> faults =
        reduction.listRoots().stream()
            .filter(root -> schedule.getStep(root.getFirstIndex()).action().startsFault())
            .toList();
    for (Unit fault : faults.size() <= MAX_FAULT_COUNT ? faults : List.<Unit>of()) {
      if (reduction.markEdit(List.of(FaultPasses.class, schedule.getId(fault.getFirstIndex())))
          && reduction
              .adoptFirstCandidate(
                  WeakerFaults.listReplacements(schedule, fault, target), Function.identity())
              .isPresent()) {
        return true;
      }
    }
    return false;
  }
}
