package isofarm.standin.locking;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.LockTable;
import isofarm.standin.engine.Transaction;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows and range locks of the two-phase locking engine. */
public final class LockingEngine implements Engine {
  final Set<Bug> bugs;

  /** A null value is a ghost: a deleted row, which scans lock like any other until it is purged. */
  final TreeMap<String, @Nullable String> rows = new TreeMap<>();

  /** The transactions that hold range locks, in the order of their first scans. */
  final Set<LockingTransaction> rangeHolders = new LinkedHashSet<>();

  /** The sessions whose last transaction was a deadlock victim. */
  final Set<Integer> victimSessionIds = new HashSet<>();

  private final LockTable lockTable;

  public LockingEngine(Set<Bug> bugs) {
    this.bugs = bugs;
    this.lockTable = new LockTable(bugs);
  }

  @Override
  public Transaction beginTransaction(int sessionId, IsolationLevel level) {
    boolean isLevelReset =
        bugs.contains(Bug.VICTIM_RESETS_LEVEL) && victimSessionIds.remove(sessionId);
    return new LockingTransaction(
        this, sessionId, isLevelReset ? IsolationLevel.READ_COMMITTED : level);
  }

  /** Returns the mutable rows, uncommitted writes included. */
  public Map<String, @Nullable String> getRows() {
    return rows;
  }

  @Override
  public LockTable getLockTable() {
    return lockTable;
  }

  @Override
  public List<String> getTaskNames() {
    return List.of("gc");
  }

  @Override
  public void runTask(String taskName) {
    lockTable.rehashLocks();
  }

  @Override
  public void removeAllKeys() {
    rows.clear();
  }
}
