package isofarm.report.timeline;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes the steps that suspend and resume threads. */
final class SuspensionText {
  private static final int MAX_CLAUSE_COUNT = 3;

  private SuspensionText() {}

  /** Returns the rows of those steps, by step index. */
  static Map<Integer, Timeline.Note> describeSuspensions(List<Step> steps) {
    Map<Integer, Timeline.Note> notes = new HashMap<>();
    for (Suspension suspension : Suspension.listSuspensions(steps)) {
      int session = suspension.findSession(steps);
      String thread =
          session != 0
              ? "the thread of session " + session
              : suspension.preempt().background() ? "a background thread" : "a thread";
      notes.put(
          suspension.index(),
          new Timeline.Note(
              suspension.index() + 1,
              escapeLine(
                  thread
                      + " is suspended in "
                      + PreemptionSteps.describeLocation(suspension.preempt())
                      + describeInnerSteps(steps, suspension)),
              suspension.preempt().stack().stream()
                  .map(frame -> escapeLine(PreemptionSteps.describeFrame(frame)))
                  .toList()));
      notes.put(
          suspension.endIndex(),
          new Timeline.Note(
              suspension.endIndex() + 1,
              (session != 0 ? thread : "the thread of step " + (suspension.index() + 1))
                  + " resumes",
              List.of()));
    }
    return notes;
  }

  /** Names the most significant statement of each session, the faults and the sleeps. */
  private static String describeInnerSteps(List<Step> steps, Suspension suspension) {
    Map<String, Step> stepsBySubject = new LinkedHashMap<>();
    for (Step step : steps.subList(suspension.index() + 1, suspension.endIndex())) {
      if (step.isRequest()
          || step.action().startsFault()
          || step.action() instanceof Action.Sleep) {
        stepsBySubject.merge(
            step.isRequest() ? "session " + step.session() : step.action().getName(),
            step,
            (first, second) -> rankStep(second) > rankStep(first) ? second : first);
      }
    }
    List<Step> shown =
        stepsBySubject.values().stream()
            .sorted(Comparator.comparingInt(SuspensionText::rankStep).reversed())
            .limit(MAX_CLAUSE_COUNT)
            .toList();
    List<String> clauses =
        stepsBySubject.values().stream()
            .filter(shown::contains)
            .map(SuspensionText::describeStep)
            .collect(Collectors.toCollection(ArrayList::new));
    if (shown.size() < stepsBySubject.size()) {
      clauses.add("other sessions run");
    }
    int lastIndex = clauses.size() - 1;
    return clauses.isEmpty()
        ? ""
        : " while "
            + (lastIndex == 0 ? "" : String.join(", ", clauses.subList(0, lastIndex)) + " and ")
            + clauses.get(lastIndex);
  }

  private static int rankStep(Step step) {
    if (!step.isRequest() || step.hasVerb(Verb.MAINTAIN)) {
      return 4;
    } else if (step.hasVerb(Verb.COMMIT) || step.hasVerb(Verb.ROLLBACK)) {
      return 3;
    }
    return step.request().verb().isWrite() ? 2 : step.isOperation() ? 1 : 0;
  }

  private static String describeStep(Step step) {
    if (step.action() instanceof Action.Kill kill) {
      return "node " + kill.node() + (kill.losesPower() ? " loses power" : " is killed");
    } else if (!step.isRequest()) {
      return step.action().startsFault()
          ? "the fault " + step.action().getName() + " starts"
          : "time passes";
    }
    String verb =
        switch (step.request().verb()) {
          case BEGIN -> "begins";
          case COMMIT -> step.reply().equals(Reply.OK) ? "commits" : "tries to commit";
          case ROLLBACK -> "rolls back";
          case MAINTAIN -> "runs the task " + step.request().first();
          case GET, GETFORUPDATE -> "reads";
          case SCAN -> "scans";
          case PUT, APPEND, PUTIF -> "writes";
          case DELETE, DELETERANGE -> "deletes";
          case SAVEPOINT -> "sets a savepoint";
          case ROLLBACKTO -> "rolls back to a savepoint";
          case YIELDS, RESUME -> "continues";
        };
    return "session " + step.session() + " " + verb;
  }
}
