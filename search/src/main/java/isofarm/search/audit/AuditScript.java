package isofarm.search.audit;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Releases the transactions and actions of one audit, one after another. It has one session for
 * each node that it uses, and disconnects them at its end.
 */
public final class AuditScript implements StatementSource {
  private final Request begin;
  private final AuditLimits limits;
  private final IntSupplier newSessions;
  private final Map<Integer, Integer> sessionsByNode = new TreeMap<>();
  private final Deque<Runnable> instructions = new ArrayDeque<>();

  /** The instructions that the running one has added. They precede all others. */
  private final Deque<Runnable> addedInstructions = new ArrayDeque<>();

  private final Deque<Release> releases = new ArrayDeque<>();
  private @Nullable Release outstanding;
  private @Nullable RecordedOutage nextOutage;

  /** How many of the next releases need not wait for the reply of a COMMIT. */
  private int concurrentActionCount;

  // The results of the latest transaction.
  private final List<String> presentKeys = new ArrayList<>();
  private boolean hasFailed;

  AuditScript(Request begin, AuditLimits limits, IntSupplier newSessions) {
    this.limits = limits;
    this.begin = begin;
    this.newSessions = newSessions;
    instructions.add(this::disconnectSessions);
  }

  AuditLimits getLimits() {
    return limits;
  }

  /** Adds an instruction that runs after the earlier ones, and so can depend on their replies. */
  void addInstruction(Runnable instruction) {
    addedInstructions.add(instruction);
  }

  void addAction(int session, Action action) {
    addInstruction(() -> releases.add(new Release(session, action)));
  }

  void addRecovery(int nodeCount) {
    for (int node = 1; node <= nodeCount; node++) {
      addAction(0, new Action.AwaitRecovery(node, 0));
    }
  }

  /**
   * Adds a transaction on {@code node}. {@code onCommit} receives the keys for which it read a
   * value.
   */
  void addTransaction(
      int node, List<Request> operations, Consumer<List<String>> onCommit, Runnable onFailure) {
    addInstruction(() -> startTransaction(node, operations));
    addInstruction(
        () -> {
          if (hasFailed) {
            onFailure.run();
          } else {
            onCommit.accept(List.copyOf(presentKeys));
          }
        });
  }

  /** Retries a failed transaction. After a restart, a node may fail one for each of its peers. */
  void addRetriedTransaction(
      int node, List<Request> operations, Consumer<List<String>> onCommit, int retryCount) {
    addTransaction(
        node,
        operations,
        onCommit,
        () -> {
          if (retryCount > 0) {
            addRetriedTransaction(node, operations, onCommit, retryCount - 1);
          }
        });
  }

  /** Repeats all of {@code outage} around the next transaction, even if that fails. */
  void surroundNextTransaction(RecordedOutage outage) {
    addInstruction(() -> nextOutage = outage);
  }

  private void startTransaction(int node, List<Request> operations) {
    RecordedOutage outage = Objects.requireNonNullElse(nextOutage, RecordedOutage.EMPTY);
    nextOutage = null;
    IntStream.rangeClosed(1, outage.nodeCount()).forEach(this::disconnectSession);
    queueActions(outage.beforeBegin());
    int session = sessionsByNode.computeIfAbsent(node, this::connectSession);
    presentKeys.clear();
    hasFailed = false;
    releases.add(new Release(session, begin));
    operations.forEach(operation -> releases.add(new Release(session, operation)));
    queueActions(outage.beforeCommit());
    concurrentActionCount = outage.duringCommit().size();
    releases.add(
        new Release(session, Request.COMMIT, outage.racesCommit() && concurrentActionCount > 0));
    queueActions(outage.duringCommit());
    IntStream.rangeClosed(1, outage.nodeCount()).forEach(this::disconnectSession);
    queueActions(outage.afterCommit());
  }

  private void queueActions(List<Action> actions) {
    actions.forEach(action -> releases.add(new Release(0, action)));
  }

  private int connectSession(int node) {
    int session = newSessions.getAsInt();
    if (node != 1) {
      releases.add(new Release(session, new Action.Connect(node)));
    }
    return session;
  }

  /** Makes the next transaction on {@code node} the first one of a new session. */
  void addReconnection(int node) {
    addInstruction(() -> disconnectSession(node));
  }

  private void disconnectSession(int node) {
    Integer session = sessionsByNode.remove(node);
    if (session != null) {
      releases.add(new Release(session, new Action.Disconnect()));
    }
  }

  private void disconnectSessions() {
    sessionsByNode.values().forEach(each -> addAction(each, new Action.Disconnect()));
  }

  /** Returns null if the script {@link #isFinished}, or its statement is blocked. */
  @Override
  public @Nullable Release chooseRelease() {
    if (outstanding != null) {
      return outstanding.request().verb() == Verb.COMMIT && concurrentActionCount-- > 0
          ? releases.poll()
          : null;
    }
    while (releases.isEmpty() && !isFinished()) {
      while (!addedInstructions.isEmpty()) {
        instructions.addFirst(addedInstructions.removeLast());
      }
      instructions.removeFirst().run();
    }
    Release release = releases.poll();
    outstanding = release != null && release.isRequest() ? release : null;
    return release;
  }

  /** Returns whether the script awaits a reply on {@code session}. It ignores other replies. */
  public boolean ownsSession(int session) {
    return outstanding != null && outstanding.session() == session;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    if (outstanding == null || !ownsSession(session)) {
      return;
    }
    Request request = outstanding.request();
    outstanding = null;
    if (reply instanceof Reply.Value && request.verb() == Verb.GET) {
      presentKeys.add(request.first());
    } else if (reply instanceof Reply.Failure) {
      hasFailed = true;
      releases.removeIf(Release::isRequest);
      if (reply.equals(Reply.CLOSED)) {
        sessionsByNode.values().remove(session);
      } else if (request.verb().isOperation() && !Reply.isAborted(reply)) {
        releases.addFirst(new Release(session, Request.ROLLBACK));
      }
    }
  }

  public boolean isFinished() {
    return outstanding == null
        && releases.isEmpty()
        && instructions.isEmpty()
        && addedInstructions.isEmpty();
  }
}
