package isofarm.target;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;

/** The protocol state of one session, as its requests and replies determine it. */
public final class SessionState {
  private Verb statementVerb = Verb.ROLLBACK;
  private boolean isInTransaction;
  private boolean isPaused;
  private boolean isClosed;
  private boolean hasYieldsOn;

  public void acceptRequest(Request request) {
    if (request.verb() != Verb.RESUME) {
      statementVerb = request.verb();
    }
  }

  public void acceptReply(Reply reply) {
    isPaused = Reply.isYield(reply);
    if (isPaused) {
      return;
    }
    if (reply instanceof Reply.Failure) {
      isClosed = reply.equals(Reply.CLOSED);
      if (isClosed
          || Reply.isAborted(reply)
          || statementVerb == Verb.ROLLBACK
          || (statementVerb == Verb.COMMIT && Reply.isUnknown(reply))) {
        isInTransaction = false;
      }
    } else if (statementVerb == Verb.BEGIN) {
      isInTransaction = true;
    } else if (statementVerb == Verb.COMMIT || statementVerb == Verb.ROLLBACK) {
      isInTransaction = false;
    } else if (statementVerb == Verb.YIELDS) {
      hasYieldsOn = true;
    }
  }

  /** Returns the verb of the latest statement; RESUME only continues one. */
  public Verb getStatementVerb() {
    return statementVerb;
  }

  public boolean isInTransaction() {
    return isInTransaction;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean hasYieldsOn() {
    return hasYieldsOn;
  }
}
