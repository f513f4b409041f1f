package isofarm.standin.locking;

import isofarm.shim.Command;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.LockMode;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.PausePoint;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Savepoints;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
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

  private final Savepoints<@Nullable String> savepoints = new Savepoints<>();

  /** The value that the paused or blocked statement saw when it located its row. */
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
          case SCAN -> scanRange(statement);
          case DELETE_RANGE -> deleteRange(statement);
          case PUT_IF -> putIfEqual(statement);
          case SAVEPOINT -> savepoints.addSavepoint(statement.getKey(), copyWrittenRows());
          case ROLLBACK_TO -> rollBackToSavepoint(statement.getKey());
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

  /**
   * A scan with a limit locks its range once it knows the last row. A wait makes it start again.
   */
  private Outcome scanRange(Statement scan) {
    KeyRange range = scan.getRange();
    SortedMap<String, @Nullable String> rows = scan.orderRows(range.selectEntries(engine.rows));
    boolean hasLimit = scan.getLimit() != Command.NO_LIMIT;
    if (level == IsolationLevel.SERIALIZABLE
        && !hasLimit
        && !(engine.bugs.contains(Bug.EMPTY_RANGE_UNLOCKED) && rows.isEmpty())) {
      lockRange(range);
    }
    Map<String, String> result = new LinkedHashMap<>();
    for (Map.Entry<String, @Nullable String> row : rows.entrySet()) {
      if (!lockTable.acquireLock(this, row.getKey(), LockMode.SHARED)) {
        return Outcome.Blocked.ON_LOCK;
      }
      String value = row.getValue();
      if (value != null) {
        result.put(row.getKey(), value);
      }
      if (result.size() == scan.getLimit()) {
        range = scan.getRangeUpTo(row.getKey());
        break;
      }
    }
    if (level == IsolationLevel.SERIALIZABLE && hasLimit) {
      lockRange(range);
    }
    return Reply.Array.ofRows(result);
  }

  private Outcome deleteRange(Statement statement) {
    if (level == IsolationLevel.SERIALIZABLE) {
      lockRange(statement.getRange());
    }
    List<String> keys = new ArrayList<>(statement.getRange().selectEntries(engine.rows).keySet());
    for (String key : keys) {
      if (!lockTable.acquireLock(this, key, LockMode.EXCLUSIVE)) {
        return Outcome.Blocked.ON_LOCK;
      }
    }
    for (String key : keys) {
      updateRow(key, statement);
    }
    return Reply.Line.OK;
  }

  private Outcome putIfEqual(Statement statement) {
    String key = statement.getKey();
    boolean comparesEarly = engine.bugs.contains(Bug.COMPARE_BEFORE_LOCK) && locatedValue != null;
    String value = comparesEarly ? locatedValue : engine.rows.get(key);
    if (!lockTable.acquireLock(this, key, LockMode.EXCLUSIVE)) {
      locatedValue = value;
      return Outcome.Blocked.ON_LOCK;
    }
    locatedValue = null;
    if (!statement.expectsValue(value)) {
      return Reply.Line.ofInteger(0);
    }
    updateRow(key, statement);
    return Reply.Line.ofInteger(1);
  }

  /** Returns the current value of each key that this transaction has written; null means absent. */
  protected final Map<String, @Nullable String> copyWrittenRows() {
    Map<String, @Nullable String> rows = new HashMap<>();
    for (String key : undoLog.keySet()) {
      rows.put(key, engine.rows.get(key));
    }
    return rows;
  }

  /** Keeps all locks. */
  private Reply rollBackToSavepoint(String name) {
    Map<String, @Nullable String> earlierRows = savepoints.rollBackTo(name);
    if (earlierRows == null) {
      return Savepoints.UNKNOWN_NAME;
    }
    engine.rows.putAll(undoLog);
    engine.rows.putAll(earlierRows);
    if (engine.bugs.contains(Bug.SAVEPOINT_RELEASES_READ_LOCKS)) {
      lockTable.releaseSharedLocks(this);
    }
    return Reply.Line.OK;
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
    updateRow(key, statement);
    return Reply.Line.OK;
  }

  private void updateRow(String key, Statement statement) {
    String oldValue = engine.rows.get(key);
    if (!undoLog.containsKey(key)) {
      undoLog.put(key, oldValue);
    }
    engine.rows.put(key, statement.computeNewValue(oldValue));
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
