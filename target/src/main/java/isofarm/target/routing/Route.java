package isofarm.target.routing;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.target.SessionState;
import org.jspecify.annotations.Nullable;

/** The connection of one session, which a {@linkplain Redirects refusal} moves to another node. */
final class Route {
  /** The node that the history names. A kill of it ends the session, also after a move. */
  final int firstNode;

  final SessionState state = new SessionState();
  NodeClient client;

  /** The latest request, with its key prefix. */
  Request request = Request.ROLLBACK;

  /** Whether the latest transaction was declared read-only. */
  boolean isReadOnly;

  /** Whether the latest transaction has sent a write that no state turns into a read. */
  boolean hasWritten;

  /** Whether a transaction may have committed, so that session order constrains the later ones. */
  boolean hasCommitted;

  /** The node to move to before the next request is sent. */
  int nextNode = Redirects.NO_NODE;

  /** How often the session has moved for {@link #request}. */
  int moveCount;

  /** Set while the new connection's YIELDS ON, which precedes {@link #request}, is unanswered. */
  boolean isRestoringYields;

  /** The latest statement if it is such a scan. It outlasts the RESUMEs of that statement. */
  @Nullable LimitedScan limitedScan;

  Route(NodeClient client) {
    this.client = client;
    firstNode = client.getNode();
  }

  void acceptRequest(Request newRequest) {
    request = newRequest;
    moveCount = 0;
    if (request.verb() != Verb.RESUME) {
      limitedScan = request.getScanOptions().hasLimit() ? new LimitedScan(request) : null;
    }
    if (!state.isInTransaction()) {
      hasWritten = false;
      isReadOnly =
          request.verb() == Verb.BEGIN && TransactionMode.fromRequest(request).isReadOnly();
    }
    hasWritten |= request.verb() == Verb.PUT || request.verb() == Verb.APPEND;
    state.acceptRequest(request);
  }

  /** Returns whether {@code reply} acknowledges the commit of a write. */
  boolean acceptReply(Reply reply) {
    boolean isCommit = state.getStatementVerb() == Verb.COMMIT;
    hasCommitted |= isCommit && !Reply.isAborted(reply);
    state.acceptReply(reply);
    return isCommit && hasWritten && reply.equals(Reply.OK);
  }
}
