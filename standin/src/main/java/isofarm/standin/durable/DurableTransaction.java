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
import java.util.Objects;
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
      case DELETE_RANGE, PUT_IF, ROLLBACK_TO -> writeAndLogRows(statement);
      case COMMIT -> writes.isEmpty() ? super.executeActive(statement) : advanceCommit(statement);
      default -> super.executeActive(statement);
    };
  }

  private Outcome writeAndLogRow(Statement statement) {
    Outcome outcome = super.executeActive(statement);
    if (outcome instanceof Reply) {
      logRow(statement.getKey(), engine.memory.getRows().get(statement.getKey()));
    }
    return outcome;
  }

  /** Logs the rows that {@code statement} has changed, which may be none. */
  private Outcome writeAndLogRows(Statement statement) {
    Outcome outcome = super.executeActive(statement);
    if (outcome instanceof Reply) {
      for (Map.Entry<String, @Nullable String> row : copyWrittenRows().entrySet()) {
        if (!writes.containsKey(row.getKey())
            || !Objects.equals(writes.get(row.getKey()), row.getValue())) {
          logRow(row.getKey(), row.getValue());
        }
      }
    }
    return outcome;
  }

  private void logRow(String key, @Nullable String value) {
    if (engine.openWriters.add(this)) {
      transactionId = engine.allocateTransactionId();
    }
    writes.put(key, value);
    engine.log.bufferWrite(transactionId, key, value);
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
