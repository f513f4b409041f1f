package isofarm.target.sql;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.SessionState;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Makes the blocking calls of one session asynchronous, with a thread that connects on demand. */
final class SqlSession {
  /** Opens the session's connection. */
  @FunctionalInterface
  interface Connector {
    SessionConnection openConnection() throws SQLException;
  }

  /**
   * The result of a request.
   *
   * @param failure why the session could not connect, or a defect in the driver
   */
  record Completion(SqlSession session, Reply reply, @Nullable Exception failure) {}

  final int number;
  final SessionState state = new SessionState();

  /** Set between the cancellation of a deadlock victim and its reply. */
  boolean isVictim;

  private final Connector connector;
  private final Queue<Completion> completions;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DaemonThreadFactory("sql-session"));
  private volatile @Nullable SessionConnection connection;

  SqlSession(int number, Connector connector, Queue<Completion> completions) {
    this.number = number;
    this.connector = connector;
    this.completions = completions;
  }

  /** Returns the server's identifier of this session, or null until it has connected. */
  @Nullable Long findSessionId() {
    SessionConnection current = connection;
    return current == null ? null : current.getSessionId();
  }

  void sendRequest(Request request) {
    state.acceptRequest(request);
    thread.execute(() -> completions.add(callRequest(request)));
  }

  private Completion callRequest(Request request) {
    try {
      SessionConnection current = connection;
      if (current == null) {
        current = connector.openConnection();
        connection = current;
      }
      return new Completion(this, current.callRequest(request), null);
    } catch (SQLException | RuntimeException e) {
      return new Completion(this, Reply.CLOSED, e);
    }
  }

  /** Closes the connection once its outstanding request has returned. Does not wait for that. */
  void closeAsynchronously() {
    if (!thread.isShutdown()) {
      thread.execute(this::closeConnection);
      thread.shutdown();
    }
  }

  private void closeConnection() {
    SessionConnection current = connection;
    if (current != null) {
      current.close();
    }
  }
}
