package isofarm.standin.mvcc;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.LockMode;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A multi-version transaction. Its first data statement takes the snapshot. At read committed every
 * statement takes a new one, and writes lock their rows at once instead of being validated.
 */
final class MvccTransaction extends Transaction {
  private static final long NO_SNAPSHOT = -1;
  private static final int SCAN_PAGE_ROWS = 4;

  final IsolationLevel level;

  /** The buffered writes, in the order of each key's first write. */
  final Map<String, BufferedWrite> writes = new LinkedHashMap<>();

  /** The timestamp at which each key was first read; later reads of the key repeat it. */
  final Map<String, Long> readTimestamps = new HashMap<>();

  final ReadMarkers readMarkers;
  long snapshot = NO_SNAPSHOT;

  /** Set by the {@link Certifier}. */
  long firstConflict;

  private final MvccEngine engine;
  private final CommitPipeline commitPipeline;

  MvccTransaction(MvccEngine engine, int sessionId, IsolationLevel level) {
    super(sessionId, engine.getLockTable());
    this.engine = engine;
    this.level = level;
    this.readMarkers = new ReadMarkers(engine.bugs);
    this.commitPipeline = new CommitPipeline(engine, this);
  }

  @Override
  protected Outcome executeActive(Statement statement) {
    takeSnapshot();
    return switch (statement.getKind()) {
      case GET -> readKey(statement.getKey());
      case GET_FOR_UPDATE -> lockAndReadKey(statement.getKey());
      case SCAN -> scanRange(new KeyRange(statement.getKey(), statement.getArgument()));
      case PUT, APPEND, DELETE -> bufferWrite(statement);
      case COMMIT -> commitPipeline.advanceCommit(statement);
      case ROLLBACK -> rollBack();
    };
  }

  private void takeSnapshot() {
    if (level == IsolationLevel.READ_COMMITTED) {
      snapshot = engine.getVisibleTimestamp();
      readTimestamps.clear();
    } else if (snapshot == NO_SNAPSHOT) {
      snapshot = engine.getVisibleTimestamp();
      engine.snapshotHolders.add(this);
    }
  }

  private Reply readKey(String key) {
    Long timestamp = readTimestamps.get(key);
    if (timestamp == null) {
      timestamp =
          engine.bugs.contains(Bug.READ_SKEW) && writes.isEmpty()
              ? engine.getVisibleTimestamp()
              : snapshot;
      if (!writes.containsKey(key)) {
        readTimestamps.put(key, timestamp);
      }
    }
    if (level == IsolationLevel.SERIALIZABLE) {
      readMarkers.markKey(key);
    }
    return new Reply.Bulk(readValue(key, timestamp));
  }

  private Outcome lockAndReadKey(String key) {
    if (!lockTable.acquireLock(this, key, LockMode.EXCLUSIVE)) {
      return Outcome.Blocked.ON_LOCK;
    }
    if (engine.writeConflicts.findStamp(key) > snapshot) {
      return engine.bugs.contains(Bug.LOCKING_READ_LATEST)
          ? new Reply.Bulk(readValue(key, engine.getVisibleTimestamp()))
          : failStatement("write conflict");
    }
    return engine.bugs.contains(Bug.LOCKING_READ_UNMARKED)
        ? new Reply.Bulk(readValue(key, snapshot))
        : readKey(key);
  }

  private Reply scanRange(KeyRange range) {
    Map<String, String> rows = new LinkedHashMap<>();
    for (String key : engine.store.listKeys(range)) {
      addVisibleRow(rows, key);
    }
    int storedRowCount = rows.size();
    for (String key : writes.keySet()) {
      if (range.containsKey(key)) {
        addVisibleRow(rows, key);
      }
    }
    if (level == IsolationLevel.SERIALIZABLE) {
      readMarkers.markRange(range, rows.keySet());
    }
    return Reply.Array.ofRows(rows.size() == storedRowCount ? rows : new TreeMap<>(rows));
  }

  private void addVisibleRow(Map<String, String> rows, String key) {
    boolean isRefreshed =
        engine.bugs.contains(Bug.SCAN_PAGE_REFRESH) && rows.size() >= SCAN_PAGE_ROWS;
    String value = readValue(key, isRefreshed ? engine.getVisibleTimestamp() : snapshot);
    if (value != null) {
      rows.putIfAbsent(key, value);
    }
  }

  /** Returns the committed value as of {@code timestamp} with this transaction's write applied. */
  private @Nullable String readValue(String key, long timestamp) {
    String committedValue = engine.store.readValue(key, timestamp);
    BufferedWrite write = writes.get(key);
    return write == null ? committedValue : write.applyTo(committedValue);
  }

  private Outcome bufferWrite(Statement statement) {
    String key = statement.getKey();
    if (level == IsolationLevel.READ_COMMITTED
        && !lockTable.acquireLock(this, key, LockMode.EXCLUSIVE)) {
      return Outcome.Blocked.ON_LOCK;
    }
    writes.put(key, BufferedWrite.mergeStatement(writes.get(key), statement));
    return Reply.Line.OK;
  }

  Reply acceptCommit() {
    finishTransaction();
    return Reply.Line.OK;
  }

  Reply refuseCommit(String reason) {
    return failStatement(reason);
  }

  @Override
  public boolean isPastCommitPoint() {
    return commitPipeline.hasTimestamp();
  }

  @Override
  protected void discardWrites(String abortReason) {
    engine.writeConflicts.recordAbort(writes.keySet());
  }

  @Override
  protected void unregisterTransaction() {
    engine.snapshotHolders.remove(this);
  }
}
