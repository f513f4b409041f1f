package isofarm.target;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.time.Duration;
import java.util.stream.Stream;

/** The protocol state of one session, as its requests and replies determine it. */
public final class SessionState {
  /** A commit or rollback may cost one seek of a disk, about 10 ms, for each row. */
  private static final long TIMEOUT_MILLIS_PER_OPERATION = 10;

  private Verb statementVerb = Verb.ROLLBACK;
  private boolean isInTransaction;
  private boolean isPaused;
  private boolean isClosed;
  private boolean hasYieldsOn;

  /** Of the open transaction. It outlasts a disconnect, whose rollback has no visible end. */
  private int operationCount;

  public void acceptRequest(Request request) {
    if (request.verb() != Verb.RESUME) {
      statementVerb = request.verb();
      operationCount += statementVerb.isOperation() ? 1 : 0;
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
    if (!isInTransaction && !isClosed) {
      operationCount = 0;
    }
  }

  /**
   * Returns {@code statementTimeout}, plus the time to end the largest transaction of {@code
   * states}. It applies to every request, because a target may answer none while it ends that
   * transaction.
   */
  public static Duration scaleTimeout(Duration statementTimeout, Stream<SessionState> states) {
    return statementTimeout.plusMillis(
        TIMEOUT_MILLIS_PER_OPERATION
            * states.mapToInt(state -> state.operationCount).max().orElse(0));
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
