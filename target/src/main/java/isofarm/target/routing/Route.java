package isofarm.target.routing;

import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.target.SessionState;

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

  /** The node to move to before the next request is sent. */
  int nextNode = Redirects.NO_NODE;

  /** How often the session has moved for {@link #request}. */
  int moveCount;

  /** Set while the new connection's YIELDS ON, which precedes {@link #request}, is unanswered. */
  boolean isRestoringYields;

  Route(NodeClient client) {
    this.client = client;
    firstNode = client.getNode();
  }

  void acceptRequest(Request newRequest) {
    request = newRequest;
    moveCount = 0;
    if (!state.isInTransaction()) {
      isReadOnly =
          request.verb() == Verb.BEGIN && TransactionMode.fromRequest(request).isReadOnly();
    }
    state.acceptRequest(request);
  }
}
