package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.edit.ScheduleEditor;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.List;
import java.util.stream.Stream;

/** Schedules that test whether time or filler only makes the target run a background task. */
final class TaskInsertion {
  private TaskInsertion() {}

  /**
   * Returns schedules with MAINTAIN steps instead of sleeps and filler: each task, and then all.
   */
  static List<List<Step>> listSchedules(Occurrence occurrence, List<String> tasks) {
    return Stream.concat(tasks.stream().map(List::of), Stream.of(tasks))
        .filter(selected -> !selected.isEmpty())
        .distinct()
        .map(selected -> insertTasks(occurrence, selected))
        .toList();
  }

  /** Returns the schedule in which all filler but its last transaction runs first. */
  static List<Step> moveFillerToStart(Occurrence occurrence) {
    ScheduleEditor editor = new ScheduleEditor(occurrence.trace());
    List<Transaction> filler = listFiller(occurrence);
    for (int position = filler.size() - 2; position >= 0; position--) {
      editor.moveToStart(filler.get(position));
    }
    return editor.buildSchedule();
  }

  private static List<Step> insertTasks(Occurrence occurrence, List<String> tasks) {
    Trace trace = occurrence.trace();
    ScheduleEditor editor = new ScheduleEditor(trace);
    List<Transaction> filler = listFiller(occurrence);
    // The bug may also need a few unrelated commits.
    filler
        .subList(0, Math.max(0, filler.size() - NeedExtractor.MINIMUM_VOLUME + 1))
        .forEach(editor::removeTransaction);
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
        >= NeedExtractor.MINIMUM_VOLUME;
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
