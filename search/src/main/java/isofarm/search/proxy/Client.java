package isofarm.search.proxy;

import isofarm.history.step.Request;
import isofarm.target.SessionState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** One external client: its connection, its held statements and its session on the target. */
final class Client {
  static final int UNNUMBERED = 0;

  private static final long MIN_IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds the clean-up of a statement that yields at every RESUME. */
  private static final int MAX_CLEANUP_RESUME_COUNT = 1000;

  final ClientSocket socket;
  final int arrivalNumber;

  /**
   * The state that the client has been told of, which is ahead of the target's by early replies.
   */
  final SessionState state = new SessionState();

  /** Requests that were acknowledged early, then at most one that the client waits for. */
  final Deque<Request> heldRequests = new ArrayDeque<>();

  int session = UNNUMBERED;
  String name = "";
  int earlyReplyCount;

  /** How often the proxy has resumed a statement after the client's disconnection. */
  int cleanupResumeCount;

  boolean isOutstanding;

  /** The time of the latest release or reply. */
  long progressNanos = System.nanoTime();

  /** Whether a statement of the open transaction returned -ERR, so that only ROLLBACK is valid. */
  boolean mustRollBack;

  /** Whether the proxy has rolled the transaction back, which the client has yet to learn. */
  boolean isAborted;

  private long idleTimeoutNanos;
  private long idleDeadlineNanos;
  private boolean isIdle;

  Client(ClientSocket socket, int arrivalNumber, Duration idleTimeout) {
    this.socket = socket;
    this.arrivalNumber = arrivalNumber;
    idleTimeoutNanos = idleTimeout.toNanos();
    restartIdleTimeout();
  }

  /** Returns whether the client waits for the reply to a statement. */
  boolean isWaiting() {
    return heldRequests.size() + (isOutstanding ? 1 : 0) > earlyReplyCount;
  }

  boolean isRunnable() {
    return !isOutstanding && isWaiting();
  }

  boolean hasExceededResumeLimit() {
    return cleanupResumeCount > MAX_CLEANUP_RESUME_COUNT;
  }

  void restartIdleTimeout() {
    idleDeadlineNanos = System.nanoTime() + idleTimeoutNanos;
    isIdle = false;
  }

  /**
   * Returns whether the scheduler has stopped waiting for this client's next statement. The timeout
   * halves each time, since a thread that drives several connections would incur it at every step.
   */
  boolean hasIdleTimeoutExpired() {
    if (!isIdle && System.nanoTime() - idleDeadlineNanos > 0) {
      isIdle = true;
      idleTimeoutNanos = Math.max(idleTimeoutNanos / 2, MIN_IDLE_TIMEOUT_NANOS);
    }
    return isIdle;
  }

  /** Returns a key that orders new clients independently of when they connected. */
  String describeIdentity() {
    return name + "\0" + heldRequests.stream().map(Request::listWords).toList();
  }
}
