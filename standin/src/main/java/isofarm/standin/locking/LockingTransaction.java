package isofarm.standin.locking;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.LockMode;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.PausePoint;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction under strict two-phase locking. At read committed, shared locks last one statement.
 * Below serializable, scans take no range lock.
 *
 * <p>A range lock is an entry in {@link #lockedRanges} plus an exclusive lock on the transaction
 * itself. An insert into the range waits for that lock, so deadlock detection covers ranges too.
 */
public class LockingTransaction extends Transaction {
  private final LockingEngine engine;
  private final IsolationLevel level;
  private final List<KeyRange> lockedRanges = new ArrayList<>();

  /** The value of each written key before this transaction's first write to it. */
  private final Map<String, @Nullable String> undoLog = new HashMap<>();

  /** The value that the paused statement saw when it located its row. */
  private @Nullable String locatedValue;

  protected LockingTransaction(LockingEngine engine, int sessionId, IsolationLevel level) {
    super(sessionId, engine.getLockTable());
    this.engine = engine;
    this.level = level;
  }

  @Override
  protected Outcome executeActive(Statement statement) {
    Outcome outcome =
        switch (statement.getKind()) {
          case GET -> readRow(statement, LockMode.SHARED);
          case GET_FOR_UPDATE -> readRow(statement, LockMode.EXCLUSIVE);
          case SCAN -> scanRange(new KeyRange(statement.getKey(), statement.getArgument()));
          case PUT, APPEND, DELETE -> writeRow(statement);
          case COMMIT -> commitWrites();
          case ROLLBACK -> executeRollback(statement);
        };
    if (outcome instanceof Reply
        && (level == IsolationLevel.READ_COMMITTED
            || engine.bugs.contains(Bug.EARLY_LOCK_RELEASE))) {
      lockTable.releaseSharedLocks(this);
    }
    return outcome;
  }

  private Outcome readRow(Statement statement, LockMode mode) {
    String key = statement.getKey();
    if (mode == LockMode.EXCLUSIVE && statement.reachPoint(PausePoint.ROW_LOCATED)) {
      locatedValue = engine.rows.get(key);
      return new Outcome.Paused(PausePoint.ROW_LOCATED);
    }
    String staleValue = locatedValue;
    locatedValue = null;
    if (!lockTable.acquireLock(this, key, mode)) {
      return Outcome.Blocked.ON_LOCK;
    }
    if (engine.bugs.contains(Bug.READ_BEFORE_LOCK) && staleValue != null) {
      return new Reply.Bulk(staleValue);
    }
    return new Reply.Bulk(engine.rows.get(key));
  }

  private Outcome scanRange(KeyRange range) {
    SortedMap<String, @Nullable String> rows = range.selectEntries(engine.rows);
    if (level == IsolationLevel.SERIALIZABLE
        && !(engine.bugs.contains(Bug.EMPTY_RANGE_UNLOCKED) && rows.isEmpty())) {
      lockRange(range);
    }
    SortedMap<String, String> result = new TreeMap<>();
    for (Map.Entry<String, @Nullable String> row : rows.entrySet()) {
      if (!lockTable.acquireLock(this, row.getKey(), LockMode.SHARED)) {
        return Outcome.Blocked.ON_LOCK;
      }
      String value = row.getValue();
      if (value != null) {
        result.put(row.getKey(), value);
      }
    }
    return Reply.Array.ofRows(result);
  }

  private void lockRange(KeyRange range) {
    if (engine.rangeHolders.add(this)) {
      lockTable.acquireLock(this, this, LockMode.EXCLUSIVE);
    }
    lockedRanges.add(range);
  }

  private Outcome writeRow(Statement statement) {
    String key = statement.getKey();
    if (statement.getKind() == Statement.Kind.DELETE
        && statement.reachPoint(PausePoint.ROW_LOCATED)) {
      return new Outcome.Paused(PausePoint.ROW_LOCATED);
    }
    if (!lockTable.acquireLock(this, key, LockMode.EXCLUSIVE)
        || (!engine.rows.containsKey(key) && !acquireInsertPermission(key))) {
      return Outcome.Blocked.ON_LOCK;
    }
    String oldValue = engine.rows.get(key);
    if (!undoLog.containsKey(key)) {
      undoLog.put(key, oldValue);
    }
    engine.rows.put(key, statement.computeNewValue(oldValue));
    return Reply.Line.OK;
  }

  /** Returns false after queueing behind a transaction whose locked range contains {@code key}. */
  private boolean acquireInsertPermission(String key) {
    for (LockingTransaction holder : engine.rangeHolders) {
      if (holder != this
          && holder.hasRangeLock(key)
          && !lockTable.acquireLock(this, holder, LockMode.SHARED)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasRangeLock(String key) {
    for (KeyRange range : lockedRanges) {
      if (range.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  private Reply commitWrites() {
    finishTransaction();
    return Reply.Line.OK;
  }

  private Outcome executeRollback(Statement statement) {
    if (undoLog.isEmpty() || !statement.reachPoint(PausePoint.ROLLBACK_UNDO)) {
      return rollBack();
    }
    if (engine.bugs.contains(Bug.UNLOCK_BEFORE_UNDO)) {
      lockTable.releaseAllLocks(this);
    }
    return new Outcome.Paused(PausePoint.ROLLBACK_UNDO);
  }

  @Override
  protected void discardWrites(String abortReason) {
    engine.rows.putAll(undoLog);
    if (engine.bugs.contains(Bug.VICTIM_RESETS_LEVEL) && abortReason.equals(DEADLOCK)) {
      engine.victimSessionIds.add(getSessionId());
    }
  }

  @Override
  protected void unregisterTransaction() {
    engine.rangeHolders.remove(this);
    for (String key : undoLog.keySet()) {
      if (engine.rows.get(key) == null) {
        engine.rows.remove(key);
      }
    }
  }
}
