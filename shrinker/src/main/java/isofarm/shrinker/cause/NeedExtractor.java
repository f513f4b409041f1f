package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Need.Kind;
import java.util.ArrayList;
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
    for (int index = 0; index < occurrence.trace().countSteps(); index++) {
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
      addRequestNeeds(request, occurrence.core().isEmpty() || occurrence.isCoreStep(index));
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
    if (trace.isPausedSwitch(index) && step.reply() instanceof Reply.Status status) {
      String point = status.text().replaceFirst("YIELD *", "");
      needs.add(new Need(Kind.PAUSE_POINT, point, Kind.PAUSE_POINT.phrase + " " + point));
    }
  }

  private void addRequestNeeds(Request request, boolean isCore) {
    switch (request.verb()) {
      case GETFORUPDATE -> addNeed(isCore ? Kind.LOCKING_READ : Kind.READ_MODIFY_WRITE);
      case MAINTAIN -> addNeed(Kind.TASK);
      case SCAN -> addNeed(Kind.SCAN);
      case DELETE -> addNeed(Kind.DELETE);
      case APPEND -> addNeed(isCore ? Kind.APPEND : Kind.READ_MODIFY_WRITE);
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
      hasDeadlock |= index <= waitEndIndex && step.isOperation() && Reply.isAborted(step.reply());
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
      addNeed(Kind.THIRD_TRANSACTION);
      return;
    }
    for (Request request : listFurtherOperations(transaction)) {
      if (occurrence.core().stream().anyMatch(access -> request.coversKey(access.key()))) {
        addNeed(request.verb().isRead() ? Kind.READ_OF_KEY : Kind.WRITE_OF_KEY);
      } else {
        addNeed(Kind.OTHER_KEY);
      }
    }
  }

  private void addVolumeNeed() {
    int coreCount = 0;
    int otherCount = 0;
    for (Transaction transaction : trace.listTransactions()) {
      if (occurrence.isCoreTransaction(transaction)) {
        coreCount = Math.max(coreCount, listFurtherOperations(transaction).size());
      } else {
        otherCount += Math.max(1, transaction.operations().size());
      }
    }
    // Without core accesses, the operations of the failure itself are counted too.
    if (Math.max(coreCount, otherCount) >= MINIMUM_VOLUME * (occurrence.core().isEmpty() ? 3 : 1)) {
      addNeed(coreCount > otherCount ? Kind.LARGE_TRANSACTION : Kind.MANY_OPERATIONS);
    }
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
