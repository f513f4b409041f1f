package isofarm.search.fault;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes the instructions of a fault round in order. A client that blocks does not delay the
 * later instructions, and continues as soon as its reply arrives.
 */
final class FaultScript {
  /** Bounds the connections that blocked clients add to those of the workload. */
  private static final int CLIENT_LIMIT = 40;

  private final NodeSessions sessions;
  private final StatementSource workload;
  private final Deque<Runnable> instructions = new ArrayDeque<>();

  /** The instructions that the running one has added, which precede all others. */
  private final Deque<Runnable> addedInstructions = new ArrayDeque<>();

  private final List<ScriptClient> clients = new ArrayList<>();
  private final Map<ScriptClient.SessionKind, Deque<Integer>> idleSessions = new HashMap<>();
  private final Map<Reply, Request> statementsByYieldReply = new LinkedHashMap<>();
  private @Nullable Action nextAction;
  private boolean isAwaitingReplies;

  private int remainingWorkloadSteps;

  FaultScript(NodeSessions sessions, StatementSource workload) {
    this.sessions = sessions;
    this.workload = workload;
  }

  /** Lets the workload release up to {@code stepCount} steps, until all its sessions block. */
  void addWorkloadSteps(int stepCount) {
    addInstruction(() -> remainingWorkloadSteps = stepCount);
  }

  /**
   * Adds an instruction that runs after the earlier ones, so that it can depend on their replies.
   */
  void addInstruction(Runnable instruction) {
    addedInstructions.add(instruction);
  }

  void addAction(Action action) {
    addInstruction(() -> nextAction = action);
  }

  void addSleep(int millis) {
    if (millis > 0) {
      addAction(new Action.Sleep(millis));
    }
  }

  /** Sends {@code requests} on a new client of {@code node}, and returns that client. */
  ScriptClient addClient(int node, List<Request> requests) {
    ScriptClient client = new ScriptClient(node, false);
    addRequests(client, requests);
    return client;
  }

  void addRequests(ScriptClient client, List<Request> requests) {
    addInstruction(
        () -> {
          client.addRequests(requests);
          if (client.session == 0 && clients.size() >= CLIENT_LIMIT) {
            client.acceptReply(Reply.CLOSED);
          } else if (client.session == 0 && !client.hasFailed()) {
            clients.add(client);
          }
        });
  }

  /** Waits until no client is blocked. No fault may be active, and no client may be left open. */
  void addReplyWait() {
    addInstruction(() -> isAwaitingReplies = true);
  }

  /** Returns null if the script has ended, or waits for replies. */
  @Nullable Release chooseRelease() {
    while (nextAction == null) {
      for (ScriptClient client : clients) {
        if (client.isRunnable()) {
          return releaseRequest(client);
        }
      }
      Release workloadRelease = remainingWorkloadSteps-- > 0 ? workload.chooseRelease() : null;
      if (workloadRelease != null) {
        return workloadRelease;
      }
      remainingWorkloadSteps = 0;
      while (!addedInstructions.isEmpty()) {
        instructions.addFirst(addedInstructions.removeLast());
      }
      isAwaitingReplies &= countBlockedClients() > 0;
      if (isAwaitingReplies || instructions.isEmpty()) {
        return null;
      }
      instructions.removeFirst().run();
    }
    Release release = new Release(0, nextAction);
    if (nextAction instanceof Action.Kill kill) {
      recordKill(kill.node());
    }
    nextAction = null;
    return release;
  }

  private Release releaseRequest(ScriptClient client) {
    if (client.session == 0) {
      Deque<Integer> idle = getIdleSessions(client);
      idle.removeIf(session -> !sessions.isOpen(session));
      if (idle.isEmpty()) {
        Release connect = sessions.connectSession(client.kind.node());
        client.attachNewSession(connect.session());
        return connect;
      }
      client.session = idle.pop();
    }
    return client.takeRelease();
  }

  private Deque<Integer> getIdleSessions(ScriptClient client) {
    return idleSessions.computeIfAbsent(client.kind, unused -> new ArrayDeque<>());
  }

  /** The executor answers only the outstanding requests of a killed node. */
  private void recordKill(int node) {
    sessions.recordKill(node);
    for (ScriptClient client : List.copyOf(clients)) {
      if (client.kind.node() == node && !client.isOutstanding()) {
        acceptReply(client, Reply.CLOSED);
      }
    }
  }

  @Nullable ScriptClient findClient(int session) {
    return clients.stream().filter(client -> client.session == session).findFirst().orElse(null);
  }

  void acceptReply(ScriptClient client, Reply reply) {
    client.acceptReply(reply);
    if (!sessions.isOpen(client.session)) {
      client.acceptReply(Reply.CLOSED);
    }
    if (Reply.isYield(reply)) {
      statementsByYieldReply.put(reply, client.getStatement());
    }
    if (client.isFinished()) {
      clients.remove(client);
      if (!client.state.isClosed()) {
        getIdleSessions(client).push(client.session);
      }
    }
  }

  boolean isOnlyClient(int session) {
    return clients.size() == 1 && clients.get(0).session == session;
  }

  int countBlockedClients() {
    return (int) clients.stream().filter(ScriptClient::isOutstanding).count();
  }

  /** Returns each {@code +YIELD} reply so far, with a statement that got it. */
  List<Map.Entry<Reply, Request>> listPausePoints() {
    return List.copyOf(statementsByYieldReply.entrySet());
  }
}
