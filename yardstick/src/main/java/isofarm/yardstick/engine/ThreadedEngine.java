package isofarm.yardstick.engine;

import isofarm.yardstick.engine.ThreadedTable.Chain;
import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An optimistic, serializable engine whose sessions run in parallel. Each bug is a missing lock or
 * a wrong order of two stores. Its window is only the instructions in between, without a sleep.
 */
public final class ThreadedEngine implements Engine {
  private final BugSwitches bugs;
  private final Object commitLock = new Object();

  /** The number of open transactions with each snapshot. Its monitor guards it. */
  private final TreeMap<Long, Integer> snapshotCounts = new TreeMap<>();

  private final Set<String> uncollectedKeys = new HashSet<>();
  private final Buffer sharedBuffer = new Buffer();
  private volatile long lastTimestamp;

  /** Null until the first write. */
  private volatile @Nullable ThreadedTable table;

  private static final class Buffer {
    private volatile char[] characters = {};

    String copyValue(String value) {
      characters = value.toCharArray();
      var copy = new StringBuilder();
      copy.append(characters);
      return copy.toString();
    }
  }

  public ThreadedEngine(ServerOptions options) {
    bugs = new BugSwitches(options);
  }

  @Override
  public List<String> listFeatures() {
    return List.of("append", "delete", "scan", "reset", "maintain", "waits");
  }

  @Override
  public boolean isThreadSafe() {
    return true;
  }

  @Override
  public List<Long> listWaits() {
    return List.of();
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    long unlockedTimestamp = lastTimestamp;
    boolean isUnlocked = bugs.isEnabled(InjectedBug.THREADED_UNREGISTERED_SNAPSHOT);
    synchronized (snapshotCounts) {
      long snapshot = isUnlocked ? unlockedTimestamp : lastTimestamp;
      snapshotCounts.merge(snapshot, 1, Integer::sum);
      return new OptimisticTransaction(snapshot);
    }
  }

  @Override
  public void removeAllKeys() {
    synchronized (commitLock) {
      table = null;
      uncollectedKeys.clear();
    }
  }

  @Override
  public List<String> listTasks() {
    return List.of("flush", "gc");
  }

  @Override
  public void runTask(String taskName) {
    ThreadedTable rows = table;
    boolean isFlush = taskName.equals("flush");
    boolean isUnlocked = isFlush && bugs.isEnabled(InjectedBug.THREADED_UNLOCKED_FLUSH);
    synchronized (isUnlocked ? new Object() : commitLock) {
      if (rows != null && isFlush) {
        rows.flushMemtable();
      } else if (rows != null) {
        long safePoint = getSafePoint();
        uncollectedKeys.forEach(
            key -> rows.writeRow(key, rows.readRow(key).pruneVersions(safePoint)));
        uncollectedKeys.clear();
      }
    }
  }

  private long getSafePoint() {
    synchronized (snapshotCounts) {
      return snapshotCounts.isEmpty() ? lastTimestamp : snapshotCounts.firstKey();
    }
  }

  private ThreadedTable openTable() {
    synchronized (
        bugs.isEnabled(InjectedBug.THREADED_DOUBLE_TABLE_CREATION) ? new Object() : this) {
      ThreadedTable rows = table;
      if (rows == null) {
        rows = new ThreadedTable(bugs);
        table = rows;
      }
      return rows;
    }
  }

  private final class OptimisticTransaction implements Transaction {
    private final long snapshot;
    private final Set<String> readKeys = new HashSet<>();
    private final List<Map.Entry<String, String>> readRanges = new ArrayList<>();
    private final TreeMap<String, Optional<String>> writes = new TreeMap<>();

    /** Null until the first write. */
    private @Nullable ThreadedTable writtenTable;

    OptimisticTransaction(long snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public @Nullable String getValue(String key) {
      Optional<String> written = writes.get(key);
      if (written != null) {
        return written.orElse(null);
      }
      readKeys.add(key);
      ThreadedTable rows = table;
      return rows == null ? null : rows.readCachedRow(key).findVersion(snapshot).value();
    }

    @Override
    public SortedMap<String, String> scanRange(String start, String end) {
      readRanges.add(Map.entry(start, end));
      ThreadedTable rows = table;
      var keys = new ArrayList<>(writes.subMap(start, end).keySet());
      keys.addAll(rows == null ? List.of() : rows.listKeys(start, end));
      var result = new TreeMap<String, String>();
      keys.forEach(key -> result.compute(key, (unusedKey, unusedValue) -> getValue(key)));
      return result;
    }

    @Override
    public void putValue(String key, String value) {
      Buffer buffer =
          bugs.isEnabled(InjectedBug.THREADED_SHARED_BUFFER) ? sharedBuffer : new Buffer();
      bufferWrite(key, Optional.of(buffer.copyValue(value)));
    }

    @Override
    public void deleteKey(String key) {
      bufferWrite(key, Optional.empty());
    }

    private void bufferWrite(String key, Optional<String> value) {
      writtenTable = writtenTable == null ? openTable() : writtenTable;
      writes.put(key, value);
    }

    @Override
    public void commitTransaction() {
      if (writtenTable != null) {
        commitWrites(writtenTable);
      }
      rollBackTransaction();
    }

    private void commitWrites(ThreadedTable rows) {
      boolean validatesEarly = bugs.isEnabled(InjectedBug.THREADED_UNLOCKED_VALIDATION);
      if (validatesEarly) {
        validateKeys(rows);
      }
      synchronized (commitLock) {
        if (!validatesEarly) {
          validateKeys(rows);
        }
        long timestamp = lastTimestamp + 1;
        if (bugs.isEnabled(InjectedBug.THREADED_EARLY_TIMESTAMP)) {
          lastTimestamp = timestamp;
        }
        writes.forEach(
            (key, value) ->
                rows.writeRow(key, new Chain(timestamp, value.orElse(null), rows.readRow(key))));
        lastTimestamp = timestamp;
        uncollectedKeys.addAll(writes.keySet());
      }
    }

    private void validateKeys(ThreadedTable rows) {
      var keys = new ArrayList<>(readKeys);
      keys.addAll(writes.keySet());
      readRanges.forEach(range -> keys.addAll(rows.listKeys(range.getKey(), range.getValue())));
      for (String key : keys) {
        if (rows.readRow(key).timestamp() > snapshot) {
          throw new AbortedException("conflict");
        }
      }
    }

    @Override
    public void rollBackTransaction() {
      synchronized (snapshotCounts) {
        snapshotCounts.computeIfPresent(snapshot, (unused, count) -> count == 1 ? null : count - 1);
      }
    }
  }
}
