package isofarm.search.fault;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.search.fault.Connections.Connection;
import isofarm.target.SessionState;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one source of ordinary statements on borrowed connections. The source sees its own session
 * numbers, and a kill as a lost connection.
 */
final class RoundStream {

  private final StatementSource source;
  private final Connections connections;
  private final IntUnaryOperator placement;
  private final Map<Integer, Connection> connectionsByOwnSession = new TreeMap<>();

  /** The release that the source has chosen and that has not been sent. */
  private @Nullable Release next;

  /** {@code placement} maps a session of {@code source} to the node of its next transaction. */
  RoundStream(StatementSource source, Connections connections, IntUnaryOperator placement) {
    this.source = source;
    this.connections = connections;
    this.placement = placement;
  }

  /**
   * Returns the next release without sending it, or null if the source is blocked or exhausted.
   * Only a request may be left unsent.
   */
  @Nullable Release peekRelease() {
    while (true) {
      if (next == null) {
        next = source.chooseRelease();
      }
      if (next == null || next.session() == 0) {
        return next;
      }
      Connection connection = findNextConnection();
      if (connection == null ? next.isRequest() : connection.isOpen) {
        return connection != null || connections.countAvailable() > 0 ? next : null;
      }
      // The step has no open connection to use or to close.
      Release dropped = next;
      next = null;
      connectionsByOwnSession.remove(dropped.session());
      if (dropped.isRequest()) {
        source.acceptReply(dropped.session(), Reply.CLOSED);
      }
    }
  }

  /** Returns the connection of the next release, or null if it has yet to borrow one. */
  @Nullable Connection findNextConnection() {
    return next == null ? null : connectionsByOwnSession.get(next.session());
  }

  /**
   * Returns the result of {@link #peekRelease}, which must not be null, on a session of the
   * history.
   */
  Release takeRelease(boolean races) {
    Release release = requireNonNull(next);
    Connection connection = findNextConnection();
    next = null;
    if (release.session() == 0) {
      return release;
    }
    if (connection == null) {
      boolean isReadOnly =
          release.request().verb() == Verb.BEGIN
              && TransactionMode.fromRequest(release.request()).isReadOnly();
      connection = connections.takeConnection(placement.applyAsInt(release.session()), isReadOnly);
      connection.owner = this;
      connection.ownerSession = release.session();
      connectionsByOwnSession.put(release.session(), connection);
    }
    if (!(release.action() instanceof Request request)) {
      connectionsByOwnSession.remove(release.session());
      connections.recordClose(connection);
      return new Release(connection.session, release.action());
    }
    if (request.verb() == Verb.BEGIN) {
      connection.writtenKeys.clear();
    } else if (request.verb().isWrite()) {
      connection.writtenKeys.add(request.first());
    }
    connection.state.acceptRequest(request);
    connection.isOutstanding = true;
    return new Release(connection.session, request, races || release.raced());
  }

  void acceptReply(Connection connection, Reply reply) {
    SessionState state = connection.state;
    connection.isOutstanding = false;
    state.acceptReply(reply);
    if (state.isClosed()) {
      connections.recordClose(connection);
    }
    // ROLLBACK follows an error. Pause points cannot be turned off for the next borrower.
    boolean needsRollback = reply instanceof Reply.Failure && !Reply.isAborted(reply);
    if (state.isClosed() || !(state.isInTransaction() || state.hasYieldsOn() || needsRollback)) {
      connectionsByOwnSession.remove(connection.ownerSession);
      connections.returnConnection(connection);
    }
    source.acceptReply(connection.ownerSession, reply);
  }

  void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }

  boolean hasConnection(Predicate<Connection> filter) {
    return connectionsByOwnSession.values().stream().anyMatch(filter);
  }

  boolean isBlocked() {
    return hasConnection(connection -> connection.isOutstanding);
  }

  /**
   * Returns whether the source is exhausted, provided that {@link #peekRelease} has just returned
   * null.
   */
  boolean isFinished() {
    return next == null && !isBlocked();
  }

  /**
   * Returns whether the next release has yet to borrow a connection. It precedes the releases that
   * would end the idle transactions, which may hold locks.
   */
  boolean lacksConnection() {
    return next != null && next.isRequest() && findNextConnection() == null;
  }

  /** Disconnects an idle connection if none is available, and returns whether it did. */
  boolean freeConnection() {
    if (connections.countAvailable() > 0) {
      return false;
    }
    Optional<Connection> idle =
        connectionsByOwnSession.values().stream()
            .filter(connection -> connection.isOpen && !connection.isOutstanding)
            .findFirst();
    idle.ifPresent(connections::disconnectSession);
    return idle.isPresent();
  }

  /** Cancels the open transactions. The stream must not be used afterwards. */
  void closeConnections() {
    connectionsByOwnSession.values().forEach(connections::disconnectSession);
  }
}
