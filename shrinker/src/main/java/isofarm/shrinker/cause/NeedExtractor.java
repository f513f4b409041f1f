package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.edit.Minimizer;
import isofarm.shrinker.cause.edit.OperationEdits;
import isofarm.shrinker.cause.phenomenon.Access;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Lists how a minimal occurrence differs from plain reads and writes of its core transactions. */
final class NeedExtractor {
  /** From this many further operations on, their number matters and not their kind. */
  static final int MINIMUM_VOLUME = 4;

  private final Occurrence occurrence;
  private final Trace trace;
  private final List<Need> needs = new ArrayList<>();

  private NeedExtractor(Occurrence occurrence) {
    this.occurrence = occurrence;
    trace = occurrence.trace();
  }

  /** Returns the needs of {@code occurrence} that its steps show. */
  static List<Need> listNeeds(Occurrence occurrence) {
    NeedExtractor extractor = new NeedExtractor(occurrence);
    extractor.addVolumeNeed();
    if (Minimizer.isLong(occurrence)) {
      return extractor.needs; // Its other properties were not tested.
    }
    // The tasks before the first transaction only create the indexes of access paths.
    int taskCount =
        (int)
            occurrence.trace().getSteps().stream()
                .takeWhile(step -> step.hasVerb(Verb.MAINTAIN))
                .count();
    boolean hasPath =
        occurrence.trace().getSteps().stream().anyMatch(OperationEdits::hasAccessPath);
    for (int index = hasPath ? taskCount : 0; index < occurrence.trace().countSteps(); index++) {
      extractor.addStepNeeds(index);
    }
    extractor.addWaitNeeds();
    occurrence.trace().listTransactions().forEach(extractor::addTransactionNeeds);
    return extractor.needs;
  }

  /** Returns where the step at {@code index} lies, as text that follows a noun. */
  static String describePosition(Occurrence occurrence, int index) {
    if (occurrence.core().size() != 2 || !occurrence.core().get(0).isCommittedBefore(index)) {
      return "";
    }
    Access peer = occurrence.core().get(1);
    return peer.verb().isRead() && index < peer.stepIndex()
        ? " between the commit and the read"
        : " between the two commits";
  }

  private void addNeed(Kind kind) {
    needs.add(new Need(kind));
  }

  private void addStepNeeds(int index) {
    Step step = trace.getStep(index);
    Action action = step.action();
    if (action instanceof Request request) {
      Transaction transaction = trace.findTransaction(index);
      boolean isUndone =
          transaction != null
              && !transaction.isCommitted()
              && !occurrence.core().isEmpty()
              && !occurrence.isCoreStep(index);
      addRequestNeeds(request, isUndone);
    } else if (action instanceof Action.Kill) {
      addNeed(Kind.KILL);
    } else if (action instanceof Action.Pause || action instanceof Action.LinkAction) {
      addNeed(Kind.UNREACHABLE_NODE);
    } else if (action instanceof Action.Disconnect) {
      addNeed(Kind.DISCONNECT);
    } else if (action instanceof Action.Sleep) {
      addNeed(Kind.SLEEP);
    }
    if (step.hasVerb(Verb.ROLLBACK) || Reply.isAborted(step.reply())) {
      addNeed(Kind.ABORT);
    }
    if (trace.hasAmbiguousValue(index)) {
      addNeed(step.request().second().isEmpty() ? Kind.EMPTY_VALUE : Kind.EQUAL_VALUES);
    }
    if (step.raced()) {
      addNeed(Kind.RACE);
    }
    if (OperationEdits.hasAccessPath(step)) {
      addNeed(Kind.ACCESS_PATH);
    }
    if (trace.isPausedSwitch(index) && step.reply() instanceof Reply.Status status) {
      String point = status.text().replaceFirst("YIELD *", "");
      needs.add(new Need(Kind.PAUSE_POINT, point, Kind.PAUSE_POINT.phrase + " " + point));
    }
  }

  /** In a transaction that is undone, an append or a read only prepares the undo. */
  private void addRequestNeeds(Request request, boolean isUndone) {
    switch (request.verb()) {
      case GETFORUPDATE -> addNeed(isUndone ? Kind.READ_OF_KEY : Kind.LOCKING_READ);
      case BEGIN -> {
        TransactionMode mode = TransactionMode.fromRequest(request);
        if (mode.isReadOnly() || mode.ownModel() != null) {
          addNeed(mode.ownModel() == null ? Kind.READ_ONLY : Kind.WEAKER_LEVEL);
        }
      }
      case MAINTAIN -> addNeed(Kind.TASK);
      case SCAN -> addNeed(isUndone ? Kind.READ_OF_KEY : Kind.SCAN);
      case DELETE -> addNeed(Kind.DELETE);
      case APPEND -> addNeed(isUndone ? Kind.READ_OF_KEY : Kind.APPEND);
      default -> {}
    }
    if (OperationEdits.hasLongValue(request)) {
      addNeed(Kind.LONG_VALUE);
    }
  }

  private void addWaitNeeds() {
    int waitEndIndex = -1;
    boolean hasDeadlock = false;
    for (int index = 0; index < trace.countSteps(); index++) {
      Step step = trace.getStep(index);
      if (step.isBlocked() && !step.raced() && !step.reply().equals(Reply.CLOSED)) {
        waitEndIndex = Math.max(waitEndIndex, index + step.delay());
      }
      // A waiter that is aborted when its blocker commits is no deadlock victim.
      hasDeadlock |=
          index <= waitEndIndex
              && Reply.isAborted(step.reply())
              && trace
                  .getStep(Math.min(index + step.delay(), trace.countSteps() - 1))
                  .isOperation();
    }

    if (hasDeadlock) {
      addNeed(Kind.DEADLOCK);
    } else if (waitEndIndex >= 0) {
      addNeed(Kind.LOCK_WAIT);
    }
  }

  private void addTransactionNeeds(Transaction transaction) {

    if (trace.reusesSession(transaction)) {
      addNeed(Kind.REUSED_SESSION);
    }
    if (!occurrence.isCoreTransaction(transaction)) {
      addNeed(classifyThirdTransaction(transaction));
      return;
    }
    for (Request request : listFurtherOperations(transaction)) {
      if (coversCoreKey(request)) {
        addNeed(request.verb().isRead() ? Kind.READ_OF_KEY : Kind.WRITE_OF_KEY);
      } else {
        addNeed(Kind.OTHER_KEY);
      }
    }
  }

  private Kind classifyThirdTransaction(Transaction transaction) {
    List<Request> related =
        transaction.operations().stream()
            .map(Statement::request)
            .filter(this::coversCoreKey)
            .toList();
    if (related.isEmpty()) {
      return Trace.isSerial(transaction)
              || transaction.operations().stream().anyMatch(each -> each.request().verb().isWrite())
          ? Kind.THIRD_TRANSACTION
          : Kind.OPEN_TRANSACTION;
    }
    if (related.stream().anyMatch(request -> request.verb().isRead())) {
      return Kind.THIRD_READER;
    }
    return occurrence.core().stream()
            .allMatch(access -> transaction.endIndex() < access.transaction().id())
        ? Kind.EXISTING_KEY
        : Kind.THIRD_WRITER;
  }

  private boolean coversCoreKey(Request request) {
    return occurrence.core().stream().anyMatch(access -> request.coversKey(access.key()));
  }

  private void addVolumeNeed() {
    List<Request> largest =
        trace.listTransactions().stream()
            .filter(occurrence::isCoreTransaction)
            .map(this::listFurtherOperations)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    int otherCount =
        trace.listTransactions().stream()
            .filter(transaction -> !occurrence.isCoreTransaction(transaction))
            .mapToInt(transaction -> Math.max(1, transaction.operations().size()))
            .sum();
    // Each key of a cycle can need an earlier version.
    otherCount -= Math.max(0, occurrence.core().size() / 2 - 1);
    // Without core accesses, the operations of the failure itself are counted too.
    if (Math.max(largest.size(), otherCount)
        < MINIMUM_VOLUME * (occurrence.core().isEmpty() ? 3 : 1)) {
      return;
    }
    if (otherCount >= largest.size()) {
      addNeed(Kind.MANY_OPERATIONS);
      return;
    }
    long writeCount = largest.stream().filter(request -> request.verb().isWrite()).count();
    addNeed(2 * writeCount > largest.size() ? Kind.MANY_WRITES : Kind.LARGE_TRANSACTION);
  }

  /** A first read of a private key is not listed, because it only takes the snapshot. */
  private List<Request> listFurtherOperations(Transaction transaction) {
    List<Statement> operations = transaction.operations();
    boolean startsWithPrivateRead =
        !operations.isEmpty() && trace.isPrivateRead(operations.get(0).stepIndex());
    return operations.stream()
        .skip(startsWithPrivateRead ? 1 : 0)
        .filter(operation -> !occurrence.isCoreStep(operation.stepIndex()))
        .map(Statement::request)
        .toList();
  }
}
