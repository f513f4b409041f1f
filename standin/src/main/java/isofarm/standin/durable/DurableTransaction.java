package isofarm.standin.durable;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.PausePoint;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import isofarm.standin.locking.LockingTransaction;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A locking transaction that logs its writes and its outcome. */
final class DurableTransaction extends LockingTransaction {
  private final DurableEngine engine;

  /** The current value of each written key; null means absent. */
  private final Map<String, @Nullable String> writes = new HashMap<>();

  /** Allocated by the first write. */
  private long transactionId;

  private boolean hasCommitRecord;

  DurableTransaction(DurableEngine engine, int sessionId, IsolationLevel level) {
    super(engine.memory, sessionId, level);
    this.engine = engine;
  }

  @Override
  protected Outcome executeActive(Statement statement) {
    return switch (statement.getKind()) {
      case PUT, APPEND, DELETE -> writeAndLogRow(statement);
      case COMMIT -> writes.isEmpty() ? super.executeActive(statement) : advanceCommit(statement);
      default -> super.executeActive(statement);
    };
  }

  private Outcome writeAndLogRow(Statement statement) {
    Outcome outcome = super.executeActive(statement);
    if (outcome instanceof Reply) {
      if (engine.openWriters.add(this)) {
        transactionId = engine.allocateTransactionId();
      }
      String value = engine.memory.getRows().get(statement.getKey());
      writes.put(statement.getKey(), value);
      engine.log.bufferWrite(transactionId, statement.getKey(), value);
    }
    return outcome;
  }

  /** Copies this transaction's writes to the log that a checkpoint starts. */
  void logWritesAgain() {
    for (Map.Entry<String, @Nullable String> write : writes.entrySet()) {
      engine.log.bufferWrite(transactionId, write.getKey(), write.getValue());
    }
  }

  private Outcome advanceCommit(Statement statement) {
    if (!hasCommitRecord) {
      hasCommitRecord = true;
      engine.log.bufferOutcome(RedoLog.Kind.COMMIT, transactionId);
      engine.openWriters.remove(this);
      engine.markDirty(writes);
    }
    if (statement.reachPoint(PausePoint.COMMIT_BUFFERED)) {
      if (engine.bugs.contains(Bug.UNLOCK_BEFORE_FLUSH)) {
        lockTable.releaseAllLocks(this);
      }
      return new Outcome.Paused(PausePoint.COMMIT_BUFFERED);
    }
    if (statement.reachPoint(PausePoint.COMMIT_FLUSHING)) {
      engine.log.file.flushBufferExcept(Long.BYTES);
      return new Outcome.Paused(PausePoint.COMMIT_FLUSHING);
    }
    if (!(engine.bugs.contains(Bug.DELETE_ONLY_UNFLUSHED)
        && Collections.frequency(writes.values(), null) == writes.size())) {
      engine.flushLog();
    }
    return super.executeActive(statement);
  }

  @Override
  public boolean isPastCommitPoint() {
    return hasCommitRecord;
  }

  @Override
  protected void discardWrites(String abortReason) {
    super.discardWrites(abortReason);
    if (engine.openWriters.remove(this)) {
      engine.log.bufferOutcome(RedoLog.Kind.ROLLBACK, transactionId);
    }
  }
}
