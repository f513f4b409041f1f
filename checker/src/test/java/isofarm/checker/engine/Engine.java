package isofarm.checker.engine;

import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A correct database on a fixed set of keys, so that a lock on an absent key is a gap lock. This
 * class executes the statements, and a subclass is the concurrency control. Each instance draws its
 * choices among the behaviors that docs/target-protocol.md permits.
 */
abstract class Engine {
  enum Intent {
    READ,
    /** A read that precedes a write if it finds a row. */
    UPDATE,
    BLIND_WRITE
  }

  /** {@code value} is null if the key is absent. */
  record Version(String value, int timestamp, Transaction writer) {}

  /** A lock, or an entry of a read set. */
  record Mark(String key, boolean isExclusive, Version version) {}

  /** {@code text} is null for a delete. */
  record Write(String key, String text, boolean isAppend) {}

  record Savepoint(String name, int writeCount, int markCount) {}

  /** Ends an attempt at a statement, which is repeated from its cursor. */
  static final class LockWaitException extends RuntimeException {
    LockWaitException() {
      super(null, null, false, false);
    }
  }

  static final class ConflictException extends RuntimeException {
    ConflictException() {
      super(null, null, false, false);
    }
  }

  static final class Transaction {
    final IsolationLevel level;
    final List<Write> writes = new ArrayList<>();
    final List<Mark> marks = new ArrayList<>();
    final List<Savepoint> savepoints = new ArrayList<>();
    int snapshot = -1;
    int beginTimestamp;
    int commitTimestamp;

    /** The keys that the current range statement has yet to visit, or null. */
    List<String> cursorKeys;

    final NavigableMap<String, String> cursorRows = new TreeMap<>();

    Transaction(IsolationLevel level) {
      this.level = level;
    }

    List<String> listWrittenKeys() {
      return writes.stream().map(Write::key).distinct().toList();
    }
  }

  final SplittableRandom random;
  final IsolationLevel level;
  final Set<Transaction> openTransactions = new LinkedHashSet<>();

  /** Whether a delete writes even if it finds no row. */
  final boolean writesTombstones;

  final boolean countsRows;
  int clock;

  private final List<String> keys;
  private final boolean releasesUnpromisedLocks;
  private final boolean sortsAfterScan;
  private final boolean hasRealTimeOrder;
  private final Map<String, NavigableMap<Integer, Version>> versionsByKey = new HashMap<>();

  /** The least timestamp of every new snapshot, and of one with real-time order. */
  private int quietTimestamp;

  private int acknowledgedTimestamp;

  Engine(SplittableRandom random, IsolationLevel level, List<String> keys) {
    this.random = random;
    this.level = level;
    this.keys = keys;
    writesTombstones = random.nextInt(3) == 0;
    countsRows = !writesTombstones && random.nextBoolean();
    releasesUnpromisedLocks = random.nextBoolean();
    sortsAfterScan = random.nextInt(4) == 0;
    hasRealTimeOrder = random.nextInt(4) > 0;
  }

  /** Returns the levels below {@link #level} that the engine accepts. */
  abstract List<IsolationLevel> listWeakerLevels();

  /** Locks or tracks {@code key}, and returns the committed value that the transaction finds. */
  abstract String accessKey(Transaction transaction, String key, Intent intent);

  /** Returns whether {@code transaction} may commit now. */
  abstract boolean validateCommit(Transaction transaction);

  ConsistencyModel getModel() {
    return switch (level) {
      case READ_COMMITTED -> ConsistencyModel.MONOTONIC_ATOMIC_VIEW;
      case REPEATABLE_READ -> ConsistencyModel.REPEATABLE_READ;
      case SNAPSHOT_ISOLATION ->
          hasRealTimeOrder
              ? ConsistencyModel.STRONG_SNAPSHOT_ISOLATION
              : ConsistencyModel.SNAPSHOT_ISOLATION;
      case SERIALIZABLE ->
          hasRealTimeOrder ? ConsistencyModel.STRICT_SERIALIZABLE : ConsistencyModel.SERIALIZABLE;
    };
  }

  Transaction beginTransaction(IsolationLevel transactionLevel) {
    Transaction transaction = new Transaction(transactionLevel);
    transaction.beginTimestamp = clock;
    openTransactions.add(transaction);
    if (random.nextBoolean()) {
      advanceSnapshot(transaction);
    }
    return transaction;
  }

  private void advanceSnapshot(Transaction transaction) {
    int oldest = Math.max(quietTimestamp, transaction.snapshot);
    if (hasRealTimeOrder && transaction.level == level) {
      oldest = Math.max(oldest, acknowledgedTimestamp);
    }
    transaction.snapshot =
        Math.max(oldest, random.nextBoolean() ? clock : clock - random.nextInt(6));
  }

  /** Makes every commit so far visible to all later snapshots. */
  void passQuietPeriod() {
    quietTimestamp = clock;
  }

  NavigableMap<Integer, Version> getVersions(String key) {
    return versionsByKey.computeIfAbsent(
        key, unused -> new TreeMap<>(Map.of(0, new Version(null, 0, null))));
  }

  Version getVersion(String key, int timestamp) {
    return getVersions(key).floorEntry(timestamp).getValue();
  }

  /** Throws {@link LockWaitException} if another transaction has a conflicting mark. */
  void requireUnlockedKey(Transaction transaction, String key, boolean conflictsWithReaders) {
    for (Transaction other : openTransactions) {
      for (Mark mark : other.marks) {
        if (other != transaction
            && mark.key.equals(key)
            && (conflictsWithReaders || mark.isExclusive)) {
          throw new LockWaitException();
        }
      }
    }
  }

  /** Returns {@code committedValue} after the writes of {@code transaction} to {@code key}. */
  static String applyWrites(Transaction transaction, String key, String committedValue) {
    String value = committedValue;
    for (Write write : transaction.writes) {
      if (write.key.equals(key)) {
        value = write.isAppend && value != null ? value + write.text : write.text;
      }
    }
    return value;
  }

  private String readKey(Transaction transaction, String key, Intent intent) {
    return applyWrites(transaction, key, accessKey(transaction, key, intent));
  }

  Reply executeStatement(Transaction transaction, Request request) {
    if (transaction.snapshot < 0
        || (transaction.level == IsolationLevel.READ_COMMITTED && transaction.cursorKeys == null)) {
      advanceSnapshot(transaction);
    }
    String key = request.first();
    return switch (request.verb()) {
      case GET -> formatValue(readKey(transaction, key, Intent.READ));
      case GETFORUPDATE -> formatValue(readKey(transaction, key, Intent.UPDATE));
      case PUT -> putKey(transaction, key, request.second());
      case APPEND -> writeKey(transaction, new Write(key, request.second(), true));
      case DELETE -> deleteKey(transaction, key);
      case PUTIF -> putIfEqual(transaction, request);
      case SCAN -> scanRange(transaction, request);
      case DELETERANGE -> deleteRange(transaction, request);
      case SAVEPOINT -> {
        transaction.savepoints.add(
            new Savepoint(key, transaction.writes.size(), transaction.marks.size()));
        yield Reply.OK;
      }
      case ROLLBACKTO -> rollBackTo(transaction, key);
      default -> throw new IllegalArgumentException("unexpected request " + request);
    };
  }

  private static Reply formatValue(String value) {
    return value == null ? Reply.NIL : new Reply.Value(value);
  }

  private Reply writeKey(Transaction transaction, Write write) {
    accessKey(transaction, write.key, Intent.BLIND_WRITE);
    transaction.writes.add(write);
    return Reply.OK;
  }

  private Reply putKey(Transaction transaction, String key, String value) {
    return countsRows
            && value.equals(getVersion(key, clock).value)
            && value.equals(readKey(transaction, key, Intent.UPDATE))
        ? Reply.UNCHANGED
        : writeKey(transaction, new Write(key, value, false));
  }

  private Reply deleteKey(Transaction transaction, String key) {
    if (!writesTombstones && readKey(transaction, key, Intent.UPDATE) == null) {
      return countsRows ? Reply.UNCHANGED : Reply.OK;
    }
    writeKey(transaction, new Write(key, null, false));
    return countsRows ? Reply.ROW_DELETED : Reply.OK;
  }

  private Reply putIfEqual(Transaction transaction, Request request) {
    int markCount = transaction.marks.size();
    if (request.condition().equals(readKey(transaction, request.first(), Intent.UPDATE))) {
      writeKey(transaction, new Write(request.first(), request.second(), false));
      return Reply.MATCHED;
    }
    releaseMarks(transaction, markCount);
    return Reply.MISMATCHED;
  }

  private void releaseMarks(Transaction transaction, int keptCount) {
    if (releasesUnpromisedLocks) {
      transaction.marks.subList(keptCount, transaction.marks.size()).clear();
    }
  }

  private Reply rollBackTo(Transaction transaction, String name) {
    List<Savepoint> savepoints = transaction.savepoints;
    while (!savepoints.get(savepoints.size() - 1).name.equals(name)) {
      savepoints.remove(savepoints.size() - 1);
    }
    Savepoint savepoint = savepoints.get(savepoints.size() - 1);
    transaction.writes.subList(savepoint.writeCount, transaction.writes.size()).clear();
    releaseMarks(transaction, savepoint.markCount);
    return Reply.OK;
  }

  /** Returns the keys that remain for {@code request}. A lock wait keeps the cursor's position. */
  private List<String> openCursor(Transaction transaction, Request request) {
    if (transaction.cursorKeys == null) {
      ScanOptions options = request.getScanOptions();
      List<String> range = new ArrayList<>(keys);
      range.removeIf(
          key -> key.compareTo(request.first()) < 0 || key.compareTo(request.second()) >= 0);
      if (sortsAfterScan && !options.hasLimit()) {
        Collections.rotate(range, random.nextInt(keys.size()));
      } else if (options.isReverse()) {
        Collections.reverse(range);
      }
      transaction.cursorKeys = range;
      transaction.cursorRows.clear();
    }
    return transaction.cursorKeys;
  }

  private Reply scanRange(Transaction transaction, Request scan) {
    ScanOptions options = scan.getScanOptions();
    NavigableMap<String, String> rows = transaction.cursorRows;
    for (List<String> remaining = openCursor(transaction, scan);
        !remaining.isEmpty() && !(options.hasLimit() && rows.size() == options.limit());
        remaining.remove(0)) {
      String value = readKey(transaction, remaining.get(0), Intent.READ);
      if (value != null) {
        rows.put(remaining.get(0), value);
      }
    }
    transaction.cursorKeys = null;
    List<String> cells = new ArrayList<>();
    (options.isReverse() ? rows.descendingMap() : rows)
        .forEach((key, value) -> cells.addAll(List.of(key, value)));
    return new Reply.Rows(cells);
  }

  private Reply deleteRange(Transaction transaction, Request request) {
    for (List<String> remaining = openCursor(transaction, request);
        !remaining.isEmpty();
        remaining.remove(0)) {
      deleteKey(transaction, remaining.get(0));
    }
    transaction.cursorKeys = null;
    return Reply.OK;
  }

  /** Ends {@code transaction}, and returns whether it committed. */
  boolean commitTransaction(Transaction transaction, boolean isAcknowledged) {
    openTransactions.remove(transaction);
    transaction.commitTimestamp = clock + 1;
    if (!validateCommit(transaction)) {
      return false;
    }
    clock++;
    for (String key : transaction.listWrittenKeys()) {
      String oldValue = getVersion(key, clock).value;
      String value = applyWrites(transaction, key, oldValue);
      if (writesTombstones || oldValue != null || value != null) {
        getVersions(key).put(clock, new Version(value, clock, transaction));
      }
    }
    if (isAcknowledged && transaction.level == level) {
      acknowledgedTimestamp =
          Math.max(acknowledgedTimestamp, findSerializationTimestamp(transaction));
    }
    return true;
  }

  /** Returns the timestamp that a transaction which follows in real time must see. */
  int findSerializationTimestamp(Transaction transaction) {
    return transaction.writes.isEmpty() ? transaction.snapshot : clock;
  }

  void abortTransaction(Transaction transaction) {
    openTransactions.remove(transaction);
  }
}
