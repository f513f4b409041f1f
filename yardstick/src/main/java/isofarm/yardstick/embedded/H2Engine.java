package isofarm.yardstick.embedded;

import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.h2.engine.IsolationLevel;
import org.h2.mvstore.DataUtils;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.MVStoreException;
import org.h2.mvstore.tx.TransactionMap;
import org.h2.mvstore.tx.TransactionStore;
import org.jspecify.annotations.Nullable;

/** The transaction layer of H2's MVStore, in memory and without SQL. A lock conflict aborts. */
public final class H2Engine implements Engine {
  private static final AtomicLong ROW_NUMBER = new AtomicLong();

  static {
    // A run can open more transactions than H2's default of 255.
    System.setProperty("h2.maxOpenTransactions", "1023");
  }

  private final boolean hasRaceMutant;
  private volatile TransactionStore store = openStore();

  public H2Engine(ServerOptions options) {
    hasRaceMutant = options.hasRaceMutant();
  }

  @Override
  public boolean isThreadSafe() {
    return hasRaceMutant;
  }

  @Override
  public List<String> listFeatures() {
    // An insert does not conflict with a concurrent insert and delete, so DELETE is not offered.
    return List.of("append", "scan", "lock", "reset");
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    var transaction =
        store.begin(
            (map, key, existing, restored) -> {}, 0, (int) sessionId, IsolationLevel.SNAPSHOT);
    return new SnapshotTransaction(transaction.openMap("kv"));
  }

  @Override
  public void removeAllKeys() {
    store = openStore();
  }

  private static TransactionStore openStore() {
    var store = new TransactionStore(MVStore.open(null));
    store.init();
    return store;
  }

  /**
   * H2 detects a concurrent write by comparing values, so it really misses one that leaves an equal
   * value. A unique number in each row keeps that bug out of the clean build.
   */
  private static String encodeRow(String value) {
    return ROW_NUMBER.incrementAndGet() + ":" + value;
  }

  private static String decodeRow(String row) {
    return row.substring(row.indexOf(':') + 1);
  }

  private record SnapshotTransaction(TransactionMap<Object, Object> rows) implements Transaction {
    @Override
    public @Nullable String getValue(String key) {
      return runStatement(() -> rows.getFromSnapshot(key)) instanceof String row
          ? decodeRow(row)
          : null;
    }

    @Override
    public @Nullable String getValueForUpdate(String key) {
      return getValue(key) == null ? null : lockRow(key);
    }

    /** Follows H2's primary index: an insert is putIfAbsent, and an update locks the row first. */
    @Override
    public void putValue(String key, String value) {
      if (getValue(key) != null) {
        lockRow(key);
        runStatement(() -> rows.put(key, encodeRow(value)));
      } else if (runStatement(() -> rows.putIfAbsent(key, encodeRow(value))) != null) {
        throw new AbortedException("conflict");
      }
    }

    @Override
    public SortedMap<String, String> scanRange(String start, String end) {
      return runStatement(
          () -> {
            var result = new TreeMap<String, String>();
            var iterator = rows.entryIterator(start, end);
            for (var row = iterator.fetchNext(); row != null; row = iterator.fetchNext()) {
              result.put((String) row.getKey(), decodeRow((String) row.getValue()));
            }
            return result.headMap(end);
          });
    }

    @Override
    public void commitTransaction() {
      rows.getTransaction().commit();
    }

    @Override
    public void rollBackTransaction() {
      rows.getTransaction().rollback();
    }

    private String lockRow(String key) {
      if (runStatement(() -> rows.lock(key)) instanceof String row) {
        return decodeRow(row);
      }
      throw new AbortedException("conflict");
    }

    private <T> T runStatement(Supplier<T> statement) {
      rows.getTransaction().markStatementStart(new HashSet<>(Set.of(rows.map)));
      try {
        return statement.get();
      } catch (MVStoreException error) {
        int code = error.getErrorCode();
        throw code == DataUtils.ERROR_TRANSACTION_LOCKED
                || code == DataUtils.ERROR_TRANSACTIONS_DEADLOCK
            ? new AbortedException("conflict")
            : error;
      } finally {
        rows.getTransaction().markStatementEnd();
      }
    }
  }
}
