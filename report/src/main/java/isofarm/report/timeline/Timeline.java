package isofarm.report.timeline;

import static java.util.stream.Collectors.joining;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Failure;
import isofarm.history.step.FaultLog;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A schedule laid out with one column per session. All text is free of control characters.
 *
 * @param sessions the sessions that have an event, ascending; 0 stands for sleeps and faults
 * @param transactionNames {@code T1}, {@code T2} and so on in BEGIN order, by transaction id
 * @param failure the counterexample's, with its cycle starting at the earliest transaction
 * @param rolesBySession the role of each session's node at its first request; empty if unknown
 */
public record Timeline(
    List<Integer> sessions,
    List<Row> rows,
    Map<Long, String> transactionNames,
    Failure failure,
    FaultLog faults,
    Map<Integer, String> rolesBySession) {
  /** One line of the table. */
  public sealed interface Row {}

  /**
   * A released step, or the late reply of a blocked one.
   *
   * @param stepNumber one-based
   * @param transaction the id that proofs use; null for a step outside any transaction
   * @param result empty for a plain {@code +OK}
   * @param sentenceIndexes the sentences of the {@link Explanation} that cite this step
   */
  public record Event(
      Kind kind,
      int stepNumber,
      int session,
      @Nullable Long transaction,
      String request,
      String result,
      boolean isFailure,
      @Nullable String sql,
      List<Integer> sentenceIndexes)
      implements Row {}

  /** Consecutive steps of transactions that the proof does not cite, or a remark on the steps. */
  public record Fold(String description) implements Row {}

  /**
   * A step that suspends or resumes a thread.
   *
   * @param frames the call stack of a suspension, the innermost first
   */
  public record Note(int stepNumber, String description, List<String> frames) implements Row {}

  /** What an event shows. */
  public enum Kind {
    BEGIN,
    STATEMENT,
    END,
    FAULT,
    BLOCKED,
    WOKEN
  }

  /** Lays out {@code counterexample}, folding uncited transactions if it is long or wide. */
  public static Timeline layOutSchedule(Counterexample counterexample) {
    return new TimelineBuilder(counterexample, true).buildTimeline();
  }

  /** Lays out every step of {@code counterexample}. */
  public static Timeline layOutUnfolded(Counterexample counterexample) {
    return new TimelineBuilder(counterexample, false).buildTimeline();
  }

  public String formatColumnName(int session) {
    String node = isCluster() ? ", node " + faults.getNode(session) : "";
    String role = rolesBySession.getOrDefault(session, "");
    return session == 0
        ? "Environment"
        : "Session " + session + node + (role.isEmpty() ? "" : " (" + role + ")");
  }

  /**
   * Returns a short form of the column's name, for a screen on which all sessions share a column.
   */
  public String formatSessionTag(int session) {
    return "S" + session + (isCluster() && session != 0 ? ", node " + faults.getNode(session) : "");
  }

  private boolean isCluster() {
    return faults.hasSeveralNodes() || faults.findLeader(0) != 0;
  }

  public String getTransactionName(long transaction) {
    return transactionNames.getOrDefault(transaction, "T?");
  }

  /**
   * Returns the transaction, the request, the result and the one-based numbers of the sentences.
   */
  public String describeEvent(Event event) {
    String sentenceNumbers =
        event.sentenceIndexes().stream()
            .map(index -> Integer.toString(index + 1))
            .collect(joining(","));
    return (event.kind() == Kind.FAULT ? "!! " : "")
        + (event.transaction() == null ? "" : getTransactionName(event.transaction()) + " ")
        + event.request()
        + (event.result().isEmpty() ? "" : " " + event.result())
        + (sentenceNumbers.isEmpty() ? "" : " [" + sentenceNumbers + "]");
  }

  public List<Event> listEvents() {
    return rows.stream().filter(Event.class::isInstance).map(Event.class::cast).toList();
  }
}
