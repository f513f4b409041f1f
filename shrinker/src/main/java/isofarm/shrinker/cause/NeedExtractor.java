package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Need.Rank;
import java.util.ArrayList;
import java.util.List;

/** Lists how a minimal occurrence differs from plain reads and writes of its core transactions. */
final class NeedExtractor {
  /** From this many further operations on, their number matters and not their kind. */
  private static final int MINIMUM_VOLUME = 4;

  private final Occurrence occurrence;
  private final Trace trace;
  private final List<Need> needs = new ArrayList<>();

  private NeedExtractor(Occurrence occurrence) {
    this.occurrence = occurrence;
    trace = occurrence.trace();
  }

  /** Returns the needs of {@code occurrence}, except for its MAINTAIN steps and its keys. */
  static List<Need> listNeeds(Occurrence occurrence) {
    NeedExtractor extractor = new NeedExtractor(occurrence);
    for (int index = 0; index < occurrence.trace().countSteps(); index++) {
      extractor.addStepNeeds(index);
    }
    extractor.addWaitNeeds();
    occurrence.trace().listTransactions().forEach(extractor::addTransactionNeeds);
    extractor.addVolumeNeed();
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

  private void addNeed(Rank rank, String name, String phrase) {
    needs.add(new Need(rank, name, phrase));
  }

  private void addStepNeeds(int index) {
    Step step = trace.getStep(index);
    Action action = step.action();
    if (action instanceof Request request) {
      addRequestNeeds(request);
    } else if (action instanceof Action.Kill) {
      addNeed(Rank.STATE, "kill", "a killed node");
    } else if (action instanceof Action.Pause || action instanceof Action.LinkAction) {
      addNeed(Rank.STATE, "unreachable-node", "a paused node or a partition");
    } else if (action instanceof Action.Disconnect) {
      addNeed(Rank.EVENT, "disconnect", "a disconnect");
    } else if (action instanceof Action.Sleep) {
      addNeed(Rank.EVENT, "sleep", "elapsed time");
    }
    if (step.raced()) {
      addNeed(Rank.STATE, "race", "statements that run simultaneously");
    }
    if (Reply.isYield(step.reply())
        && step.reply() instanceof Reply.Status status
        && index + 1 < trace.countSteps()
        && trace.getStep(index + 1).session() != step.session()) {
      addNeed(Rank.STATE, "pause-point", "a pause at" + status.text().replaceFirst("YIELD", ""));
    }
  }

  private void addRequestNeeds(Request request) {
    switch (request.verb()) {
      case GETFORUPDATE -> addNeed(Rank.EVENT, "locking-read", "a locking read");
      case SCAN -> addNeed(Rank.EVENT, "scan", "a scan");
      case DELETE -> addNeed(Rank.EVENT, "delete", "a delete");
      case APPEND -> addNeed(Rank.EVENT, "append", "an append");
      default -> {}
    }
    if (request.verb().isWrite()
        && request.second().length() > Simplifications.SHORT_VALUE_LENGTH) {
      addNeed(Rank.EVENT, "long-value", "a long value");
    }
  }

  private void addWaitNeeds() {
    int waitEndIndex = -1;
    boolean hasDeadlock = false;
    for (int index = 0; index < trace.countSteps(); index++) {
      Step step = trace.getStep(index);
      if (step.isBlocked() && !step.raced()) {
        waitEndIndex = Math.max(waitEndIndex, index + step.delay());
      }
      hasDeadlock |= index <= waitEndIndex && step.isOperation() && Reply.isAborted(step.reply());
    }
    if (needs.stream().anyMatch(need -> need.rank() == Rank.STATE)) {
      return; // A fault or a paused statement makes other statements wait.
    }
    if (hasDeadlock) {
      addNeed(Rank.STATE, "deadlock", "an abort during a lock wait");
    } else if (waitEndIndex >= 0) {
      addNeed(Rank.STATE, "lock-wait", "a lock wait");
    }
  }

  private void addTransactionNeeds(Transaction transaction) {
    if (!transaction.isCommitted() && trace.findCommitIndex(transaction) < trace.countSteps()) {
      addNeed(Rank.EVENT, "abort", "an aborted transaction");
    }
    if (trace.reusesSession(transaction)) {
      addNeed(Rank.EVENT, "reused-session", "an earlier transaction of the same session");
    }
    if (!occurrence.isCoreTransaction(transaction)) {
      addNeed(Rank.CONTEXT, "third-transaction", "a further transaction");
      return;
    }
    for (Request request : listFurtherOperations(transaction)) {
      String verb = request.verb().isRead() ? "read" : "write";
      if (occurrence.core().stream().anyMatch(access -> request.coversKey(access.key()))) {
        addNeed(Rank.CONTEXT, verb + "-of-key", "a further " + verb + " of the key");
      } else {
        addNeed(Rank.CONTEXT, "other-key", "a " + verb + " of another key");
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
    if (Math.max(coreCount, otherCount) >= MINIMUM_VOLUME) {
      needs.add(
          coreCount > otherCount
              ? new Need(Rank.STATE, "large-transaction", "a transaction with many operations")
              : new Need(Rank.STATE, "many-operations", "many operations of other transactions"));
    }
  }

  /** A first read of a private key is not listed, because it only takes the snapshot. */
  private List<Request> listFurtherOperations(Transaction transaction) {
    List<Statement> operations = transaction.operations();
    boolean startsWithPrivateRead =
        !operations.isEmpty()
            && operations.get(0).request().verb() == Verb.GET
            && trace.hasPrivateKey(operations.get(0).stepIndex());
    return operations.stream()
        .skip(startsWithPrivateRead ? 1 : 0)
        .filter(operation -> !occurrence.isCoreStep(operation.stepIndex()))
        .map(Statement::request)
        .toList();
  }
}
