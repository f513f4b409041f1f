package isofarm.standin.mvcc;

import isofarm.shim.Command;
import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.LockMode;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Savepoints;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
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

  /** The written keys that a bug exempts from first-committer-wins. */
  final Set<String> unvalidatedKeys = new HashSet<>();

  final ReadMarkers readMarkers;
  long snapshot = NO_SNAPSHOT;

  /** Set by the {@link Certifier}. */
  long firstConflict;

  private final MvccEngine engine;
  private final CommitPipeline commitPipeline;
  private final Savepoints<BufferedWrite> savepoints = new Savepoints<>();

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
      case SCAN -> scanRange(statement);
      case DELETE_RANGE -> deleteRange(statement);
      case PUT_IF -> putIfEqual(statement);
      case SAVEPOINT -> savepoints.addSavepoint(statement.getKey(), writes);
      case ROLLBACK_TO -> rollBackToSavepoint(statement.getKey());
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
    return new Reply.Bulk(readAndMarkKey(key));
  }

  private @Nullable String readAndMarkKey(String key) {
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
    return readValue(key, timestamp);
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

  private Reply scanRange(Statement scan) {
    KeyRange range = scan.getRange();
    if (scan.isReverse() && engine.bugs.contains(Bug.REVERSE_SCAN_INCLUDES_END)) {
      range = new KeyRange(range.start(), range.end() + '\0');
    }
    Map<String, String> rows = listVisibleRows(range);
    if (scan.isReverse() || scan.getLimit() != Command.NO_LIMIT) {
      rows = scan.selectRows(new TreeMap<>(rows));
      if (engine.bugs.contains(Bug.LIMIT_COUNTS_TOMBSTONES)) {
        removeRowsAfterTombstones(scan, rows);
      }
    }
    if (level == IsolationLevel.SERIALIZABLE) {
      readMarkers.markRange(findMarkedRange(scan, rows), rows.keySet());
    }
    return Reply.Array.ofRows(rows);
  }

  /** Keeps only the rows that are within the limit if each stored key without a row counts too. */
  private void removeRowsAfterTombstones(Statement scan, Map<String, String> rows) {
    SortedMap<String, String> entries = new TreeMap<>(rows);
    for (String key : engine.store.listKeys(scan.getRange())) {
      entries.putIfAbsent(key, "");
    }
    rows.keySet().retainAll(scan.selectRows(entries).keySet());
  }

  private KeyRange findMarkedRange(Statement scan, Map<String, String> rows) {
    KeyRange range = scan.getRange();
    if (rows.size() == scan.getLimit()) {
      String lastKey =
          scan.isReverse() ? Collections.min(rows.keySet()) : Collections.max(rows.keySet());
      range =
          engine.bugs.contains(Bug.LIMIT_UNMARKS_LAST_ROW) && !scan.isReverse()
              ? new KeyRange(range.start(), lastKey)
              : scan.getRangeUpTo(lastKey);
    }
    return scan.isReverse() && engine.bugs.contains(Bug.REVERSE_RANGE_UNMARKED)
        ? new KeyRange(range.end(), range.start())
        : range;
  }

  /** Deletes the visible rows, as SQL does. */
  private Outcome deleteRange(Statement statement) {
    KeyRange range = statement.getRange();
    Set<String> keys = listVisibleRows(range).keySet();
    if (engine.bugs.contains(Bug.RANGE_DELETE_SKIPS_OWN_INSERTS)) {
      keys.retainAll(engine.store.listKeys(range));
    }
    for (String key : keys) {
      if (!lockRowAtReadCommitted(key)) {
        return Outcome.Blocked.ON_LOCK;
      }
    }
    if (level == IsolationLevel.SERIALIZABLE) {
      readMarkers.markRange(range, keys);
    }
    for (String key : keys) {
      writes.put(key, BufferedWrite.mergeStatement(null, statement));
    }
    if (engine.bugs.contains(Bug.RANGE_DELETE_UNVALIDATED)) {
      unvalidatedKeys.addAll(keys);
    }
    return Reply.Line.OK;
  }

  private Outcome putIfEqual(Statement statement) {
    String key = statement.getKey();
    if (!lockRowAtReadCommitted(key)) {
      return Outcome.Blocked.ON_LOCK;
    } else if (!statement.expectsValue(readAndMarkKey(key))) {
      return Reply.Line.ofInteger(0);
    }
    writes.put(key, BufferedWrite.mergeStatement(null, statement));
    if (engine.bugs.contains(Bug.CONDITIONAL_PUT_UNVALIDATED)) {
      unvalidatedKeys.add(key);
    }
    return Reply.Line.ofInteger(1);
  }

  /** Keeps all locks and read markers. */
  private Reply rollBackToSavepoint(String name) {
    Map<String, BufferedWrite> earlierWrites = savepoints.rollBackTo(name);
    if (earlierWrites == null) {
      return Savepoints.UNKNOWN_NAME;
    }
    writes.keySet().retainAll(earlierWrites.keySet());
    if (!engine.bugs.contains(Bug.SAVEPOINT_KEEPS_OVERWRITES)) {
      writes.putAll(earlierWrites);
    }
    return Reply.Line.OK;
  }

  /** Returns false if the statement must wait for the lock of {@code key}. */
  private boolean lockRowAtReadCommitted(String key) {
    return level != IsolationLevel.READ_COMMITTED
        || lockTable.acquireLock(this, key, LockMode.EXCLUSIVE);
  }

  /** Returns the rows of {@code range} in ascending order. */
  private Map<String, String> listVisibleRows(KeyRange range) {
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
    return rows.size() == storedRowCount ? rows : new TreeMap<>(rows);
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
    if (!lockRowAtReadCommitted(key)) {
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
