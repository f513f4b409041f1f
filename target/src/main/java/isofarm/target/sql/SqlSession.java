package isofarm.target.sql;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.SessionState;
import isofarm.target.TargetFailureException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Makes the blocking calls of one session asynchronous, with a thread of its own. */
final class SqlSession {
  /**
   * The result of a request.
   *
   * @param failure a defect in the driver
   */
  record Completion(SqlSession session, Reply reply, @Nullable RuntimeException failure) {}

  final int number;
  final SessionState state = new SessionState();

  /** Set between the cancellation of a deadlock victim and its reply. */
  boolean isVictim;

  private final SessionConnection connection;
  private final ExecutorService thread;

  private SqlSession(int number, SessionConnection connection, ExecutorService thread) {
    this.number = number;
    this.connection = connection;
    this.thread = thread;
  }

  /** Calls {@code connector} on the session's thread, because its socket has no timeout. */
  static SqlSession openSession(int number, Callable<SessionConnection> connector, Duration timeout)
      throws ExecutionException, InterruptedException {
    ExecutorService thread =
        Executors.newSingleThreadExecutor(new DaemonThreadFactory("sql-session"));
    SqlSession session = null;
    try {
      session =
          new SqlSession(
              number,
              thread.submit(connector).get(timeout.toNanos(), TimeUnit.NANOSECONDS),
              thread);
      return session;
    } catch (TimeoutException e) {
      throw TargetFailureException.forTimeout("a connection request", timeout);
    } finally {
      if (session == null) {
        thread.shutdownNow();
      }
    }
  }

  /** Returns the server's identifier of this session. */
  long getSessionId() {
    return connection.getSessionId();
  }

  void sendRequest(Request request, Queue<Completion> completions) {
    state.acceptRequest(request);
    thread.execute(() -> completions.add(callRequest(request)));
  }

  private Completion callRequest(Request request) {
    try {
      return new Completion(this, connection.callRequest(request), null);
    } catch (RuntimeException e) {
      return new Completion(this, Reply.CLOSED, e);
    }
  }

  /** Closes the connection once its outstanding request has returned. Does not wait for that. */
  void closeAsynchronously() {
    if (!thread.isShutdown()) {
      thread.execute(connection::close);
      thread.shutdown();
    }
  }
}
