package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.feature.FurtherOperations;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.List;
import java.util.stream.Stream;

/** Schedules that test whether time or filler only makes the target run a background task. */
final class TaskInsertion {
  private TaskInsertion() {}

  /**
   * Returns schedules with MAINTAIN steps instead of sleeps and filler: each task, and then all.
   */
  static List<Schedule> listSchedules(Occurrence occurrence, List<String> tasks) {
    return Stream.concat(tasks.stream().map(List::of), Stream.of(tasks))
        .filter(selected -> !selected.isEmpty())
        .distinct()
        .map(selected -> insertTasks(occurrence, selected))
        .toList();
  }

  /** Returns the schedule in which all filler but its last transaction runs first. */
  static Schedule moveFillerToStart(Occurrence occurrence) {
    ScheduleEditor editor = occurrence.trace().createEditor();
    List<Transaction> filler = listFiller(occurrence);
    for (int position = 0; position < filler.size() - 1; position++) {
      editor.moveSteps(filler.get(position).stepIndexes(), -1);
    }
    return editor.buildSchedule();
  }

  private static Schedule insertTasks(Occurrence occurrence, List<String> tasks) {
    Trace trace = occurrence.trace();
    ScheduleEditor editor = trace.createEditor();
    List<Transaction> filler = listFiller(occurrence);
    // The bug may also need a few unrelated commits.
    filler
        .subList(0, Math.max(0, filler.size() - FurtherOperations.MINIMUM_VOLUME + 1))
        .forEach(each -> editor.removeSteps(each.stepIndexes()));
    int session = editor.allocateSession();
    for (int index = 0; index < trace.countSteps(); index++) {
      if (editor.isRemoved(index)) {
        continue;
      }
      if (trace.getStep(index).action() instanceof Action.Sleep) {
        editor.removeStep(index);
      }
      for (String task : tasks) {
        editor.insertAfter(
            index, ScheduleEditor.createStep(session, new Request(Verb.MAINTAIN, task, "")));
      }
    }
    return editor.buildSchedule();
  }

  static boolean hasFiller(Occurrence occurrence) {
    return listFiller(occurrence).stream()
            .mapToInt(each -> Math.max(1, each.operations().size()))
            .sum()
        >= FurtherOperations.MINIMUM_VOLUME;
  }

  /** Returns the transactions that share no key with an operation of the core. */
  private static List<Transaction> listFiller(Occurrence occurrence) {
    Trace trace = occurrence.trace();
    return trace.listTransactions().stream()
        .filter(transaction -> !occurrence.isCoreTransaction(transaction))
        .filter(
            transaction ->
                transaction.operations().stream()
                    .allMatch(operation -> isUnrelated(occurrence, operation.request())))
        .toList();
  }

  private static boolean isUnrelated(Occurrence occurrence, Request request) {
    return !occurrence.core().isEmpty()
        && occurrence.core().stream()
            .noneMatch(
                access ->
                    occurrence
                        .trace()
                        .getStep(access.stepIndex())
                        .request()
                        .coversKey(request.first()));
  }
}
