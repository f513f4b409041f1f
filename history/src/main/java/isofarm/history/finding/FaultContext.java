package isofarm.history.finding;

import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Where the faults of a schedule lie, relative to the transactions of a failure. */
public final class FaultContext {
  /** A longer value may be part of a trigger. */
  public static final int LONG_VALUE_SIZE = 32;

  /**
   * In a schedule with so few faults, one that precedes the transactions may still be a trigger.
   */
  private static final int REDUCED_FAULT_COUNT = 2;

  public static final String MISSING_WRITE = "missing write";

  /** Such a scan misses rows wherever the fault lies relative to their commits. */
  public static final String INCOMPLETE_SCAN = "a scan during the fault";

  private static final int PAUSE_SEARCH_STEP_COUNT = 256;

  /** In descending order of significance. */
  public enum Position {
    AT_PAUSE_POINT,
    DURING_STATEMENT,
    INSIDE_COMMIT,
    DURING_TRANSACTION,
    AROUND_COMMIT,
    AFTER_COMMIT,
    BEFORE_TRANSACTIONS
  }

  /**
   * One kill, pause or stall.
   *
   * @param endIndex the step that ends the fault, or the number of steps
   * @param pausePoint the point at which a statement is paused, or empty
   * @param overlapsRead whether the last cited read is sent during the fault
   */
  public record Fault(
      Action action,
      int index,
      int endIndex,
      Position position,
      String pausePoint,
      boolean overlapsRead) {
    /** Returns the position as text that follows the fault's name. */
    public String describePosition() {
      return switch (position) {
        case AT_PAUSE_POINT -> "at " + pausePoint;
        case DURING_STATEMENT -> "during a statement";
        case INSIDE_COMMIT -> "inside the commit";
        case DURING_TRANSACTION -> "during a transaction";
        case AROUND_COMMIT -> "before the commit";
        case AFTER_COMMIT -> "after the commit";
        case BEFORE_TRANSACTIONS -> "before the transactions";
      };
    }
  }

  private final List<Step> steps;
  private final Transactions transactions;
  private final List<Transaction> cited;
  private final int lastReadIndex;

  private FaultContext(List<Step> steps, Transactions transactions, Failure failure) {
    this.steps = steps;
    this.transactions = transactions;
    cited = failure.proof().listTransactions().stream().map(transactions::getTransaction).toList();
    lastReadIndex =
        findLastRead(transactions, failure)
            .map(read -> transactions.getStatement(read).stepIndex())
            .orElse(0);
  }

  /** Returns the faults that begin before the proof's last step, in order. */
  public static List<Fault> listFaults(
      List<Step> steps, Transactions transactions, Failure failure) {
    FaultContext context = new FaultContext(steps, transactions, failure);
    int lastIndex =
        context.cited.stream().mapToInt(Transaction::endIndex).max().orElse(steps.size());
    return transactions
        .getFaults()
        .getEndIndexesByFault()
        .headMap(lastIndex, true)
        .entrySet()
        .stream()
        .map(
            entry ->
                context.describeFault(entry.getKey(), Math.min(entry.getValue(), steps.size())))
        .toList();
  }

  /** Returns a name that the anomalies of one defect share, whichever reads happen to expose it. */
  public static String nameSymptom(Failure failure) {
    return switch (failure.anomaly()) {
      case "aborted-read", "dirty-update", "intermediate-read" -> "uncommitted write";
      case "partial-commit", "read-skew" -> "partial commit";
      case "lost-commit", "lost-append", "vanished-write", "incompatible-order", "no-valid-order" ->
          MISSING_WRITE;
      default ->
          failure.proof().cycle().isEmpty()
              ? failure.anomaly().replace('-', ' ')
              : failure.isConfirmable() ? "missed conflict" : MISSING_WRITE;
    };
  }

  /** Returns whether {@code fault} is a kill near the failure, while another node is down. */
  public static boolean overlapsEarlierKill(Fault fault, List<Fault> faults) {
    return fault.action() instanceof Action.Kill
        && fault.position() != Position.BEFORE_TRANSACTIONS
        && faults.stream()
            .anyMatch(
                other ->
                    other.action() instanceof Action.Kill
                        && other.index() < fault.index()
                        && fault.index() < other.endIndex());
  }

  /** Returns whether {@code failure} is a missing write whose proof cites a second key. */
  public static boolean missesWriteAcrossKeys(Failure failure) {
    return nameSymptom(failure).equals(MISSING_WRITE)
        && failure.proof().listEvidence().stream().map(Observation::key).distinct().count() > 1;
  }

  public static boolean hasLongValue(Step step) {
    return step.isOperation()
        && step.request().verb().isWrite()
        && step.request().second().length() > LONG_VALUE_SIZE;
  }

  /**
   * Describes the last cited read, if a write that it misses may be visible once {@code faults}
   * end.
   */
  public static Optional<String> describeStaleRead(
      Transactions transactions, Failure failure, List<Fault> faults) {
    List<Fault> active = faults.stream().filter(Fault::overlapsRead).toList();
    if (active.isEmpty()
        || (failure.proof().cycle().isEmpty() && !nameSymptom(failure).equals(MISSING_WRITE))) {
      return Optional.empty();
    }
    Observation read = findLastRead(transactions, failure).orElseThrow();
    int node =
        transactions.getFaults().getNode(transactions.getTransaction(read.transaction()).session());
    if (read.verb() == Verb.SCAN && read.value() == null) {
      return Optional.of(INCOMPLETE_SCAN);
    } else if (active.stream()
            .map(fault -> fault.action().listNodes())
            .filter(ends -> ends.contains(node))
            .flatMap(List::stream)
            .distinct()
            .count()
        > 2) {
      return Optional.of("a read on the isolated node");
    }
    // A commit that overlaps the fault is more likely lost than not yet visible.
    return active.stream()
            .anyMatch(
                fault ->
                    fault.position() == Position.AROUND_COMMIT
                        || fault.position() == Position.INSIDE_COMMIT)
        ? Optional.empty()
        : Optional.of("a read during the fault");
  }

  private static Optional<Observation> findLastRead(Transactions transactions, Failure failure) {
    return failure.proof().listEvidence().stream()
        .filter(each -> each.verb().isRead())
        .max(Comparator.comparingInt(each -> transactions.getStatement(each).stepIndex()));
  }

  private Fault describeFault(int index, int endIndex) {
    String pausePoint = findPausePoint(index);
    Position position =
        cited.stream()
            .map(transaction -> findPosition(transaction, index, endIndex))
            .min(Comparator.naturalOrder())
            .orElse(Position.BEFORE_TRANSACTIONS);
    boolean isRelated =
        position != Position.BEFORE_TRANSACTIONS
            || transactions.getFaults().getFaultCount() <= REDUCED_FAULT_COUNT;
    if (isRelated && !pausePoint.isEmpty()) {
      position = Position.AT_PAUSE_POINT;
    } else if (isRelated
        && steps.subList(Math.max(0, index - 2), index).stream().anyMatch(Step::raced)) {
      position = Position.DURING_STATEMENT;
    }
    return new Fault(
        steps.get(index).action(),
        index,
        endIndex,
        position,
        pausePoint,
        index < lastReadIndex && lastReadIndex < endIndex);
  }

  private String findPausePoint(int faultIndex) {
    Set<Integer> seenSessions = new HashSet<>();
    for (int index = faultIndex - 1;
        index >= Math.max(0, faultIndex - PAUSE_SEARCH_STEP_COUNT)
            && !(steps.get(index).action() instanceof Action.Start);
        index--) {
      Step step = steps.get(index);
      if (seenSessions.add(step.session())
          && step.reply() instanceof Reply.Status status
          && Reply.isYield(status)) {
        return status.text().replaceFirst("YIELD +", "");
      }
    }
    return "";
  }

  private Position findPosition(Transaction transaction, int index, int endIndex) {
    boolean writes =
        transaction.operations().stream()
            .anyMatch(operation -> operation.request().verb().isWrite());
    int lastIndex =
        transactions.getStatementStart(
            transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1));
    Step last = steps.get(lastIndex);
    boolean hasEnd =
        last.hasVerb(Verb.COMMIT) || last.hasVerb(Verb.ROLLBACK) || Reply.isAborted(last.reply());
    if (endIndex < transaction.id() || (!writes && index < transaction.id())) {
      return Position.BEFORE_TRANSACTIONS;
    } else if (hasEnd && transaction.endIndex() < index) {
      return Position.AFTER_COMMIT;
    } else if (writes && last.hasVerb(Verb.COMMIT) && lastIndex < endIndex) {
      boolean passesMessages =
          steps.get(index).action() instanceof Action.Stall stall && stall.afterMessageCount() > 0;
      return passesMessages || last.isBlocked() || !transaction.isCommitted()
          ? Position.INSIDE_COMMIT
          : Position.AROUND_COMMIT;
    }
    return Position.DURING_TRANSACTION;
  }
}
