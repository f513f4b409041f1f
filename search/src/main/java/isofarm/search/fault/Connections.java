package isofarm.search.fault;

import static java.util.Objects.requireNonNull;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.history.step.Action;
import isofarm.target.SessionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a run, which its {@link RoundStream}s borrow for one transaction at a time.
 */
final class Connections {
  /** One session of the history. */
  static final class Connection {
    final int session;
    final int node;
    final SessionState state = new SessionState();

    /** The stream that has borrowed this connection, and the number by which it knows it. */
    @Nullable RoundStream owner;

    int ownerSession;
    boolean isOutstanding;
    boolean isOpen = true;

    /** The keys that the latest transaction has written. */
    final Set<String> writtenKeys = new LinkedHashSet<>();

    Connection(int session, int node) {
      this.session = session;
      this.node = node;
    }
  }

  private final int limit;
  private final Map<Integer, Connection> connectionsBySession = new HashMap<>();

  /**
   * The most recently used connection is first, so that a session's next transaction gets it again.
   */
  private final Deque<Connection> openConnections = new ArrayDeque<>();

  private final Consumer<Release> releases;
  private @Nullable FaultState state;
  private int lastSession;

  /** {@code releases} receives the steps that open and close connections. */
  Connections(int limit, Consumer<Release> releases) {
    this.limit = limit;
    this.releases = releases;
  }

  void acceptFaultState(FaultState newState) {
    state = newState;
  }

  int allocateSession() {
    return ++lastSession;
  }

  /** Returns how many more connections can be borrowed. */
  int countAvailable() {
    return limit - (int) openConnections.stream().filter(each -> each.owner != null).count();
  }

  /**
   * Returns a connection that has no owner, to {@code preferredNode} unless that is known to refuse
   * the transaction. Requires {@link #countAvailable} to be positive.
   */
  Connection takeConnection(int preferredNode, boolean isReadOnly) {
    int node = state == null ? preferredNode : state.findServingNode(preferredNode, isReadOnly);
    Connection leastRecent = null;
    for (Connection connection : openConnections) {
      if (connection.owner == null
          && connection.node == node
          && (state == null || !state.isRedirected(connection.session))) {
        return connection;
      }
      leastRecent = connection.owner == null ? connection : leastRecent;
    }
    if (openConnections.size() >= limit) {
      disconnectSession(requireNonNull(leastRecent));
    }
    Connection connection = new Connection(allocateSession(), node);
    connectionsBySession.put(connection.session, connection);
    openConnections.addFirst(connection);
    releases.accept(new Release(connection.session, new Action.Connect(node)));
    return connection;
  }

  void returnConnection(Connection connection) {
    connection.owner = null;
    if (openConnections.remove(connection)) {
      openConnections.addFirst(connection);
    }
  }

  void disconnectSession(Connection connection) {
    if (connection.isOpen) {
      releases.accept(new Release(connection.session, new Action.Disconnect()));
      recordClose(connection);
    }
  }

  void recordClose(Connection connection) {
    connection.isOpen = false;
    openConnections.remove(connection);
  }

  void recordKill(int node) {
    openConnections.stream().filter(each -> each.node == node).toList().forEach(this::recordClose);
  }

  Connection getConnection(int session) {
    return requireNonNull(connectionsBySession.get(session));
  }

  /** Counts the unanswered statements on the nodes that pass {@code filter}. */
  int countOutstanding(IntPredicate filter) {
    return (int)
        openConnections.stream()
            .filter(each -> each.isOutstanding && filter.test(each.node))
            .count();
  }
}
