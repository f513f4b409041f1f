package isofarm.search.fault;

import isofarm.execution.Release;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.SessionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One transaction or maintenance task of a fault round. A failure cancels its remaining requests.
 */
final class ScriptClient {
  /** The properties that a reused session must have. */
  record SessionKind(int node, boolean isYielding) {}

  final SessionKind kind;
  final SessionState state = new SessionState();
  int session;

  /** The {@code +YIELD} reply at which the client stays paused; null to pass all. */
  @Nullable Reply holdingReply;

  /** Whether the next step follows the last request without waiting for its reply. */
  boolean racesLastRequest;

  private final Deque<Request> requests = new ArrayDeque<>();
  private Request statement = Request.COMMIT;
  private boolean isOutstanding;
  private boolean isHeld;
  private boolean hasFailed;

  ScriptClient(int node, boolean isYielding) {
    kind = new SessionKind(node, isYielding);
  }

  void addRequests(List<Request> added) {
    if (!hasFailed) {
      requests.addAll(added);
    }
  }

  void attachNewSession(int newSession) {
    session = newSession;
    if (kind.isYielding()) {
      requests.addFirst(Request.YIELDS_ON);
    }
  }

  boolean isRunnable() {
    return !isOutstanding && (state.isPaused() ? !isHeld : !requests.isEmpty());
  }

  Release takeRelease() {
    Request request = state.isPaused() ? Request.RESUME : requests.removeFirst();
    statement = state.isPaused() ? statement : request;
    state.acceptRequest(request);
    isOutstanding = true;
    boolean isRaced = racesLastRequest && requests.isEmpty();
    racesLastRequest &= !isRaced;
    return new Release(session, request, isRaced);
  }

  void acceptReply(Reply reply) {
    isOutstanding = false;
    isHeld = reply.equals(holdingReply);
    state.acceptReply(reply);
    if (reply instanceof Reply.Failure) {
      hasFailed = true;
      requests.clear();
      if (state.isInTransaction()) {
        requests.add(Request.ROLLBACK);
      }
    }
  }

  /** Lets the client pass its current and all later pause points. */
  void releaseHold() {
    holdingReply = null;
    isHeld = false;
  }

  /** Returns the latest request other than RESUME. */
  Request getStatement() {
    return statement;
  }

  boolean isOutstanding() {
    return isOutstanding;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  boolean isFinished() {
    return !isOutstanding && requests.isEmpty() && !state.isInTransaction() && !state.isPaused();
  }
}
