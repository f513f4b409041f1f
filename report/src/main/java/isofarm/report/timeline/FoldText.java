package isofarm.report.timeline;

import static isofarm.report.table.Formats.formatCount;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Summarizes consecutive folded steps. */
final class FoldText {
  private static final int LISTED_SESSION_LIMIT = 4;

  private FoldText() {}

  static String describeFold(List<Step> steps, Transactions transactions, List<Integer> indexes) {
    List<Step> foldedSteps = indexes.stream().map(steps::get).toList();
    long transactionCount =
        indexes.stream()
            .map(transactions::findTransactionOfStep)
            .filter(Objects::nonNull)
            .map(Transaction::id)
            .distinct()
            .count();
    return formatCount(indexes.size(), "step")
        + (transactionCount == 0
            ? " outside transactions"
            : " of " + formatCount(transactionCount, "other transaction"))
        + describeSessions(foldedSteps)
        + describeVerbs(foldedSteps);
  }

  private static String describeSessions(List<Step> steps) {
    List<Integer> sessions = steps.stream().map(Step::session).distinct().sorted().toList();
    if (sessions.size() > LISTED_SESSION_LIMIT) {
      return " in " + formatCount(sessions.size(), "session");
    }
    return (sessions.size() == 1 ? " in session " : " in sessions ")
        + sessions.stream().map(String::valueOf).collect(joining(", "));
  }

  /** Returns the counts by verb, which often show what state the folded steps build up. */
  private static String describeVerbs(List<Step> steps) {
    Map<Verb, Long> countsByVerb =
        steps.stream()
            .filter(Step::isRequest)
            .map(step -> step.request().verb())
            .filter(verb -> verb != Verb.BEGIN)
            .collect(groupingBy(verb -> verb, TreeMap::new, counting()));
    return countsByVerb.isEmpty()
        ? ""
        : countsByVerb.entrySet().stream()
            .map(entry -> formatCount(entry.getValue()) + " " + entry.getKey())
            .collect(joining(", ", " (", ")"));
  }
}
