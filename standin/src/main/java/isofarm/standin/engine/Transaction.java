package isofarm.standin.engine;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a transaction that is common to all engines: its identity, locks and life cycle. */
public abstract class Transaction {
  /** The abort reason of a deadlock victim. */
  public static final String DEADLOCK = "deadlock";

  private static final Set<Statement.Kind> LOCKING_KINDS =
      EnumSet.of(
          Statement.Kind.PUT,
          Statement.Kind.APPEND,
          Statement.Kind.DELETE,
          Statement.Kind.DELETE_RANGE,
          Statement.Kind.PUT_IF,
          Statement.Kind.GET_FOR_UPDATE);

  protected final LockTable lockTable;
  final long startOrder;
  final List<LockRequest> heldLocks = new ArrayList<>();
  @Nullable LockRequest awaitedLock;

  private final int sessionId;
  private boolean isFinished;
  private boolean isDeclaredReadOnly;
  private @Nullable String abortReason;

  protected Transaction(int sessionId, LockTable lockTable) {
    this.sessionId = sessionId;
    this.lockTable = lockTable;
    this.startOrder = lockTable.allocateStartOrder();
  }

  public final int getSessionId() {
    return sessionId;
  }

  public final boolean isWaitingForLock() {
    return awaitedLock != null;
  }

  public final boolean isFinished() {
    return isFinished;
  }

  public final void declareReadOnly() {
    isDeclaredReadOnly = true;
  }

  public final boolean isDeclaredReadOnly() {
    return isDeclaredReadOnly;
  }

  /** Executes {@code statement}, or continues it after it blocked or paused. */
  public final Outcome executeStatement(Statement statement) {
    if (abortReason == null) {
      return isDeclaredReadOnly && LOCKING_KINDS.contains(statement.getKind())
          ? Reply.Line.ofError(statement.getKind() + " in a read-only transaction")
          : executeActive(statement);
    }
    return statement.getKind() == Statement.Kind.ROLLBACK ? Reply.Line.OK : createAbortReply();
  }

  /**
   * Rolls back unless finished or past the commit point. A blocked statement becomes runnable, and
   * it or the next statement replies {@code -ABORTED reason}.
   */
  public final void abortTransaction(String reason) {
    if (isFinished || isPastCommitPoint()) {
      return;
    }
    abortReason = reason;
    lockTable.cancelWait(this);
    discardWrites(reason);
    finishTransaction();
  }

  /** Aborts on behalf of the executing statement and returns that statement's reply. */
  protected final Reply failStatement(String reason) {
    abortTransaction(reason);
    return createAbortReply();
  }

  protected final Reply rollBack() {
    abortTransaction("rollback");
    return Reply.Line.OK;
  }

  /** Ends a transaction whose writes are committed or discarded. */
  protected final void finishTransaction() {
    isFinished = true;
    unregisterTransaction();
    lockTable.releaseAllLocks(this);
  }

  private Reply createAbortReply() {
    return new Reply.Line("-ABORTED " + abortReason);
  }

  /** Returns whether a paused commit can no longer be rolled back. */
  public boolean isPastCommitPoint() {
    return false;
  }

  protected abstract Outcome executeActive(Statement statement);

  protected abstract void discardWrites(String abortReason);

  /** Removes the engine's references to this transaction. */
  protected abstract void unregisterTransaction();
}
