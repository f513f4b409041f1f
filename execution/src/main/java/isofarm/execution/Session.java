package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.SavepointStack;
import isofarm.target.SessionState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The executor's view of one session and its latest step. */
final class Session {
  /** Up to this age, {@link LimitCheck} lets no target refuse a transaction for its time. */
  private static final int MAX_SAFE_SLEEP_MILLIS = 1_000;

  final int number;
  final SessionState state = new SessionState();

  int stepIndex;
  Request request = Request.ROLLBACK;

  /** The latest request other than RESUME. */
  Request statement = Request.ROLLBACK;

  boolean isRequestValid;

  /** Set by an error that leaves the transaction's state open, until the transaction ends. */
  boolean needsRollback;

  /** Whether the latest transaction was declared read-only. */
  boolean isReadOnly;

  /** The savepoints to which the latest transaction is entitled to roll back. */
  final SavepointStack savepoints = new SavepointStack();

  /** Whether the target was disrupted at any time during the current transaction. */
  boolean overlapsFault;

  /** The virtual sleeps since the latest transaction ended. */
  long idleSleepMillis;

  /** The virtual sleeps during the current transaction, and during the idle time before it. */
  long transactionSleepMillis;

  /** The number of {@code clear} steps before the latest release. */
  int clearCount;

  /** The number of disruptions before the latest release. */
  int disruptionCount;

  /**
   * Whether the session has had neither a commit of writes nor an unknown outcome since the latest
   * disruption, which may have broken its connection or one that its node uses for it.
   */
  boolean mayBeStale;

  /** Whether a kill of its node has ended the session, which its next reply will show. */
  boolean isKilled;

  /** Whether the executor has closed the connection, so that CLOSED is no reply of the target. */
  boolean isClosedByClient;

  long beginNanos;

  /** The operations of the latest transaction; recorded only on a target with faults. */
  List<Request> operations = new ArrayList<>();

  boolean isRaced;
  long releaseNanos;

  /**
   * The release of the latest statement that the database itself must have answered; 0 before the
   * first. The database's idle time starts no earlier, however late its reply was read.
   */
  long idleStartNanos;

  /** The reply to the latest step, from its arrival until it is recorded at quiescence. */
  @Nullable Reply reply;

  boolean isOutstanding;

  Session(int number) {
    this.number = number;
  }

  /** Returns whether a timeout of a correct target can have ended the transaction or connection. */
  boolean followsLongSleep() {
    return transactionSleepMillis > MAX_SAFE_SLEEP_MILLIS;
  }

  /** Returns whether the session can hold a lock or a latch. */
  boolean isActive() {
    return isOutstanding || (!isKilled && (state.isInTransaction() || state.isPaused()));
  }
}
