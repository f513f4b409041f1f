package isofarm.execution;

import isofarm.config.Limit;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.ErrorTexts;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether an error is a correct target's refusal of work beyond its limits
 * (journal/target-limits.md). It depends only on the run so far and its target time, so fuzzing and
 * replays agree.
 */
final class LimitCheck {
  /**
   * The sizes of a small transaction. If {@code target.limits} declares no size, a target may
   * refuse a larger one, with an error that names a limit; the user must then declare it. A target
   * that refuses a small one is broken.
   */
  private static final Map<Limit, Long> SMALL_TRANSACTION =
      Map.of(
          Limit.TRANSACTION_OPERATIONS,
          24L,
          Limit.TRANSACTION_TIME,
          1_000L,
          Limit.KEY_BYTES,
          32L,
          Limit.VALUE_BYTES,
          64L,
          Limit.SCAN_ROWS,
          24L);

  private final Map<Limit, Long> declaredSizes;

  /** The transactions that the target must accept at once, or 0 if it declares no such limit. */
  private final long declaredTransactionCount;

  private final Sessions sessions;
  private final Supplier<List<Step>> stepSupplier;

  LimitCheck(
      Map<Limit, Long> declaredLimits, Sessions sessions, Supplier<List<Step>> stepSupplier) {
    declaredSizes = new HashMap<>(declaredLimits);
    declaredSizes.keySet().removeAll(Set.of(Limit.CONNECTIONS, Limit.OPEN_TRANSACTIONS));
    declaredTransactionCount =
        Math.min(
            declaredLimits.getOrDefault(Limit.OPEN_TRANSACTIONS, 0L),
            declaredLimits.getOrDefault(Limit.CONNECTIONS, Long.MAX_VALUE));
    this.sessions = sessions;
    this.stepSupplier = stepSupplier;
  }

  boolean hasDeclaredSizes() {
    return !declaredSizes.isEmpty();
  }

  /** Returns whether a limit explains {@code errorText}, the latest reply of {@code session}. */
  boolean explainsError(Session session, String errorText) {
    if (session.statement.verb() == Verb.BEGIN) {
      // The factor allows for transactions of the target itself, and of an earlier run.
      return sessions.hasPossibleHolder(session)
          && ErrorTexts.namesLimit(errorText)
          && 2 * sessions.countActiveOrClosed() >= declaredTransactionCount;
    }
    Request statement = session.statement;
    if ((!statement.verb().isOperation() && statement.verb() != Verb.COMMIT)
        || selectLimits(errorText).isEmpty()) {
      return false;
    }
    List<Request> operations =
        streamStepsBackwards()
            .filter(step -> step.session() == session.number)
            .takeWhile(step -> !step.hasVerb(Verb.BEGIN))
            .filter(Step::isOperation)
            .map(Step::request)
            .toList();
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(sessions.getNanos() - session.beginNanos);
    Map<Limit, Long> limits = selectLimits(errorText);
    return ageMillis >= limits.getOrDefault(Limit.TRANSACTION_TIME, Long.MAX_VALUE)
        || exceedsAnySize(statement, operations, limits);
  }

  /**
   * Returns whether a limit explains {@code errorText} in a transaction of only {@code operation}.
   */
  boolean explainsError(Request operation, String errorText) {
    return exceedsAnySize(operation, List.of(operation), selectLimits(errorText));
  }

  private Map<Limit, Long> selectLimits(String errorText) {
    return declaredSizes.isEmpty() && ErrorTexts.namesLimit(errorText)
        ? SMALL_TRANSACTION
        : declaredSizes;
  }

  private boolean exceedsAnySize(
      Request statement, List<Request> operations, Map<Limit, Long> limits) {
    TransactionSize size = new TransactionSize();
    operations.forEach(size::addOperation);
    Stream<String> appendedKeys =
        operations.stream()
            .filter(each -> each.verb() == Verb.APPEND)
            .map(Request::first)
            .distinct();
    Long rowLimit = limits.get(Limit.SCAN_ROWS);
    Long valueLimit = limits.get(Limit.VALUE_BYTES);
    return size.exceedsAnyLimit(limits)
        || (rowLimit != null
            && statement.verb() == Verb.SCAN
            && mayHaveMoreRows(statement, rowLimit))
        || operations.stream()
            .filter(each -> each.verb() == Verb.DELETERANGE)
            .anyMatch(each -> mayExceedWriteLimit(each, operations, limits))
        || (valueLimit != null && appendedKeys.anyMatch(key -> mayHaveMoreBytes(key, valueLimit)));
  }

  /** A target may count each row that {@code rangeDelete} removes as a write, with its bytes. */
  private boolean mayExceedWriteLimit(
      Request rangeDelete, List<Request> operations, Map<Limit, Long> limits) {
    Long byteLimit = limits.get(Limit.TRANSACTION_BYTES);
    return (byteLimit != null && mayHaveMoreBytes(operations, byteLimit))
        || Stream.of(Limit.TRANSACTION_OPERATIONS, Limit.TRANSACTION_WRITES, Limit.SCAN_ROWS)
            .map(limits::get)
            .filter(Objects::nonNull)
            .anyMatch(
                limit -> mayHaveMoreRows(rangeDelete, Math.max(0, limit / operations.size() - 1)));
  }

  /** A refused scan does not tell its rows, so every key that was written in its range counts. */
  private boolean mayHaveMoreRows(Request scan, long rowLimit) {
    return streamWritesBackwards()
        .map(Request::first)
        .filter(key -> isInRange(key, scan))
        .distinct()
        .skip(rowLimit)
        .findAny()
        .isPresent();
  }

  private static boolean isInRange(String key, Request range) {
    return key.compareTo(range.first()) >= 0 && key.compareTo(range.second()) < 0;
  }

  /** Counts every write in a range that one of {@code operations} deletes as removed by it. */
  private boolean mayHaveMoreBytes(List<Request> operations, long byteLimit) {
    TransactionSize size = new TransactionSize();
    for (Request operation : operations) {
      size.addOperation(operation);
      if (operation.verb() == Verb.DELETERANGE) {
        streamWritesBackwards()
            .filter(write -> isInRange(write.first(), operation))
            .forEach(size::addOperation);
      }
    }
    return size.exceedsAnyLimit(Map.of(Limit.TRANSACTION_BYTES, byteLimit));
  }

  private boolean mayHaveMoreBytes(String key, long byteLimit) {
    Iterator<Request> writes =
        streamWritesBackwards().filter(write -> write.first().equals(key)).iterator();
    long byteCount = 0;
    while (byteCount <= byteLimit && writes.hasNext()) {
      byteCount += writes.next().second().length();
    }
    return byteCount > byteLimit;
  }

  private Stream<Request> streamWritesBackwards() {
    return streamStepsBackwards()
        .filter(Step::isOperation)
        .map(Step::request)
        .filter(request -> request.verb().isWrite() && !request.verb().hasRange());
  }

  private Stream<Step> streamStepsBackwards() {
    List<Step> steps = stepSupplier.get();
    return IntStream.range(0, steps.size()).mapToObj(index -> steps.get(steps.size() - 1 - index));
  }
}
