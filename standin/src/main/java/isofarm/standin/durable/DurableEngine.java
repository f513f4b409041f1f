package isofarm.standin.durable;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.LockTable;
import isofarm.standin.engine.Transaction;
import isofarm.standin.locking.LockingEngine;
import isofarm.standin.storage.Disk;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The shared state of the durable engine, with its checkpoints and its recovery. */
public final class DurableEngine implements Engine {
  /** A commit that leaves a longer log starts a checkpoint, which bounds the recovery time. */
  private static final int MAX_LOG_BYTES = 1 << 20;

  final Set<Bug> bugs;
  final LockingEngine memory;

  /** The rows committed since the last checkpoint; a null value is a tombstone. */
  private final Map<String, @Nullable String> dirtyRows = new HashMap<>();

  /** The transactions that have write records but no outcome record. */
  final Set<DurableTransaction> openWriters = new LinkedHashSet<>();

  RedoLog log;

  private final Disk disk;
  private final TableSet tables;

  private long lastTransactionId;

  /** Recovers the committed state from {@code disk}, which may be empty. */
  public DurableEngine(Set<Bug> bugs, Disk disk) {
    this.bugs = bugs;
    this.disk = disk;
    memory = new LockingEngine(bugs);
    tables = new TableSet(disk, bugs);
    log = new RedoLog(disk, tables.getGeneration());
    lastTransactionId = log.replayRecords(dirtyRows, bugs);
    memory.getRows().putAll(tables.loadRows());
    memory.getRows().putAll(dirtyRows);
    TableSet.removeTombstones(memory.getRows());
    if (bugs.contains(Bug.REPLAYED_ROWS_CLEAN)) {
      dirtyRows.clear();
    }
  }

  @Override
  public Transaction beginTransaction(int sessionId, IsolationLevel level) {
    return new DurableTransaction(this, sessionId, level);
  }

  long allocateTransactionId() {
    return ++lastTransactionId;
  }

  void markDirty(Map<String, @Nullable String> committedWrites) {
    for (Map.Entry<String, @Nullable String> write : committedWrites.entrySet()) {
      String dirtyValue = dirtyRows.put(write.getKey(), write.getValue());
      if (bugs.contains(Bug.DELETE_CANCELS_DIRTY_ROW)
          && dirtyValue != null
          && write.getValue() == null) {
        dirtyRows.remove(write.getKey());
      }
    }
  }

  void flushLog() {
    log.file.flushBuffer();
    if (log.file.getByteCount() > MAX_LOG_BYTES) {
      writeCheckpoint(false);
    }
  }

  /** {@code isComplete} discards the rows of all earlier checkpoints. */
  private void writeCheckpoint(boolean isComplete) {
    RedoLog oldLog = log;
    log = new RedoLog(disk, tables.getGeneration() + 1);
    if (!bugs.contains(Bug.CHECKPOINT_DROPS_OPEN_WRITES)) {
      for (DurableTransaction writer : openWriters) {
        writer.logWritesAgain();
      }
    }
    log.file.replaceWithBuffer();
    tables.addTable(dirtyRows, isComplete);
    dirtyRows.clear();
    oldLog.file.deleteFile();
  }

  @Override
  public LockTable getLockTable() {
    return memory.getLockTable();
  }

  @Override
  public List<String> getTaskNames() {
    return List.of("gc", "checkpoint");
  }

  @Override
  public void runTask(String taskName) {
    if (taskName.equals("checkpoint")) {
      writeCheckpoint(false);
    } else {
      tables.compactTables();
    }
  }

  @Override
  public void removeAllKeys() {
    memory.removeAllKeys();
    dirtyRows.clear();
    writeCheckpoint(true);
  }
}
