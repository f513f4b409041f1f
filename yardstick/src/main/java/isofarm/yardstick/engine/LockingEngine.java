package isofarm.yardstick.engine;

import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Strict two-phase locking with in-place updates and an undo log. It has no optional feature. */
public final class LockingEngine implements Engine {
  /** This system property adds RESET and WAITS, which speed up scoring. Campaigns lack it. */
  public static final String SCORING_PROPERTY = "yardstick.scoring";

  private record UndoRecord(String key, @Nullable String oldValue) {}

  private final BugSwitches bugs;
  private final LockTable lockTable;
  private final Map<String, String> rows = new HashMap<>();

  public LockingEngine(ServerOptions options) {
    bugs = new BugSwitches(options);
    lockTable = new LockTable(bugs, this);
  }

  @Override
  public List<String> listFeatures() {
    return Boolean.getBoolean(SCORING_PROPERTY) ? List.of("reset", "waits") : List.of();
  }

  @Override
  public List<Long> listWaits() {
    return lockTable.listWaits();
  }

  @Override
  public void removeAllKeys() {
    rows.clear();
    bugs.resetCommitCount();
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    return new LockingTransaction(sessionId);
  }

  private final class LockingTransaction implements Transaction {
    private final LockTable.Owner owner;
    private final Deque<UndoRecord> undoLog = new ArrayDeque<>();

    LockingTransaction(long sessionId) {
      owner = new LockTable.Owner(sessionId);
    }

    @Override
    public @Nullable String getValue(String key) throws InterruptedException {
      String valueBeforeLock = rows.get(key);
      if (valueBeforeLock != null || !bugs.isEnabled(InjectedBug.LOCKING_ABSENT_KEY_UNLOCKED)) {
        lockKey(key, LockTable.Mode.SHARED);
      }
      return bugs.isEnabled(InjectedBug.LOCKING_READ_BEFORE_WAIT) ? valueBeforeLock : rows.get(key);
    }

    @Override
    public void putValue(String key, String value) throws InterruptedException {
      lockKey(key, LockTable.Mode.EXCLUSIVE);
      if (bugs.isEnabled(InjectedBug.LOCKING_UNDO_CHAIN_ERROR)
          && undoLog.stream().filter(undo -> undo.key().equals(key)).count() == 2) {
        throw new IllegalStateException("undo chain of key " + key + " is full");
      }
      undoLog.add(new UndoRecord(key, rows.put(key, value)));
    }

    @Override
    public void commitTransaction() {
      if (!undoLog.isEmpty()) {
        bugs.countCommit();
      }
      releaseAllLocks();
    }

    @Override
    public void rollBackTransaction() {
      while (!undoLog.isEmpty()) {
        UndoRecord undo =
            bugs.isEnabled(InjectedBug.LOCKING_FORWARD_UNDO)
                ? undoLog.removeFirst()
                : undoLog.removeLast();
        if (undo.oldValue() == null) {
          rows.remove(undo.key());
        } else {
          rows.put(undo.key(), undo.oldValue());
        }
      }
      releaseAllLocks();
    }

    private void releaseAllLocks() {
      lockTable.releaseLocks(owner, Set.of(LockTable.Mode.values()));
    }

    private void lockKey(String key, LockTable.Mode mode) throws InterruptedException {
      if (!lockTable.acquireLock(owner, key, mode)) {
        if (bugs.isEnabled(InjectedBug.LOCKING_VICTIM_SKIPS_UNDO)) {
          undoLog.pollLast();
        }
        throw new AbortedException("deadlock");
      }
    }
  }
}
