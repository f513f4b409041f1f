package isofarm.yardstick.embedded;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sleepycat.je.Cursor;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.DbInternal;
import com.sleepycat.je.Durability;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.Get;
import com.sleepycat.je.LockConflictException;
import com.sleepycat.je.LockMode;
import com.sleepycat.je.OperationStatus;
import com.sleepycat.je.TransactionConfig;
import com.sleepycat.je.txn.LockImpl;
import com.sleepycat.je.txn.LockInfo;
import com.sleepycat.je.txn.LockManager;
import com.sleepycat.je.txn.LockType;
import com.sleepycat.je.txn.Locker;
import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Berkeley DB JE at serializable isolation, without background threads. */
public final class JeEngine implements Engine {
  /** JE's own bug needs a lock wait. Without this name, a lock conflict aborts at once. */
  public static final String LOCK_WAIT_BUG = "je-read-misses-insert";

  private final Environment environment;
  private final boolean waitsForLocks;
  private final boolean hasRaceMutant;
  private final Map<Locker, Long> sessionIds = new ConcurrentHashMap<>();
  private volatile Database database;

  public JeEngine(ServerOptions options) {
    waitsForLocks = options.bugNames().contains(LOCK_WAIT_BUG);
    hasRaceMutant = options.hasRaceMutant();
    var config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    // Some deadlocks between serializable inserts end only by this timeout.
    config.setLockTimeout(100, TimeUnit.MILLISECONDS);
    config.setDurability(Durability.COMMIT_NO_SYNC);
    config.setConfigParam(EnvironmentConfig.FREE_DISK, "0");
    for (String daemon :
        List.of(
            EnvironmentConfig.ENV_RUN_IN_COMPRESSOR,
            EnvironmentConfig.ENV_RUN_CLEANER,
            EnvironmentConfig.ENV_RUN_CHECKPOINTER,
            EnvironmentConfig.ENV_RUN_VERIFIER,
            EnvironmentConfig.STATS_COLLECT)) {
      config.setConfigParam(daemon, "false");
    }
    environment = new Environment(options.dataDirectory().toFile(), config);
    database = openDatabase(environment);
  }

  @Override
  public List<String> listFeatures() {
    var features =
        new ArrayList<>(List.of("append", "delete", "scan", "lock", "reset", "maintain"));
    if (waitsForLocks) {
      features.add("waits");
    }
    return features;
  }

  /** A read in JE also misses an insert that races with it, so other builds take turns. */
  @Override
  public boolean isThreadSafe() {
    return waitsForLocks || hasRaceMutant;
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    var config = new TransactionConfig().setSerializableIsolation(true).setNoWait(!waitsForLocks);
    return new JeTransaction(environment.beginTransaction(null, config), sessionId);
  }

  @Override
  public void removeAllKeys() {
    database.close();
    environment.removeDatabase(null, "kv");
    database = openDatabase(environment);
  }

  @Override
  public List<Long> listWaits() throws ReflectiveOperationException {
    var waits = new ArrayList<Long>();
    synchronized (readLockManagerField("lockTableMutexes")) {
      for (Object entry : ((Map<?, ?>) readLockManagerField("lockTables")).values()) {
        if (entry instanceof LockImpl lock) {
          collectWaits(lock, waits);
        }
      }
    }
    return waits;
  }

  @Override
  public List<String> listTasks() {
    return List.of("compress");
  }

  @Override
  public void runTask(String taskName) {
    environment.compress();
  }

  private void collectWaits(LockImpl lock, List<Long> waits) {
    for (LockInfo waiter : lock.getWaitersListClone()) {
      for (LockInfo owner : lock.getOwnersClone(false)) {
        if (findSessionId(waiter) != findSessionId(owner)) {
          waits.addAll(List.of(findSessionId(waiter), findSessionId(owner)));
        }
      }
    }
  }

  private long findSessionId(LockInfo request) {
    return sessionIds.getOrDefault(
        Objects.requireNonNullElse(request.getLocker().getTxnLocker(), request.getLocker()), 0L);
  }

  /** JE's public API has no wait-for graph. Each of these arrays has one element by default. */
  private Object readLockManagerField(String fieldName) throws ReflectiveOperationException {
    var field = LockManager.class.getDeclaredField(fieldName);
    field.setAccessible(true);
    LockManager locks = DbInternal.getNonNullEnvImpl(environment).getTxnManager().getLockManager();
    return ((Object[]) field.get(locks))[0];
  }

  private static Database openDatabase(Environment environment) {
    return environment.openDatabase(
        null, "kv", new DatabaseConfig().setAllowCreate(true).setTransactional(true));
  }

  private static DatabaseEntry encodeEntry(String text) {
    return new DatabaseEntry(text.getBytes(ISO_8859_1));
  }

  private static String decodeEntry(DatabaseEntry entry) {
    return new String(entry.getData(), entry.getOffset(), entry.getSize(), ISO_8859_1);
  }

  private static <T> T runStatement(Supplier<T> statement) {
    try {
      return statement.get();
    } catch (LockConflictException conflict) {
      throw new AbortedException("conflict");
    }
  }

  private final class JeTransaction implements Transaction {
    private final com.sleepycat.je.Transaction handle;
    private final Locker locker;
    private boolean holdsGapLock;

    JeTransaction(com.sleepycat.je.Transaction handle, long sessionId) {
      this.handle = handle;
      locker = DbInternal.getLocker(handle);
      sessionIds.put(locker, sessionId);
    }

    @Override
    public @Nullable String getValue(String key) {
      return readValue(key, LockMode.DEFAULT);
    }

    @Override
    public @Nullable String getValueForUpdate(String key) {
      return readValue(key, LockMode.RMW);
    }

    /**
     * In JE, a key inserted into a gap that its own transaction has locked leaves the lower part of
     * that gap unlocked, which permits a phantom. A range lock on the new key avoids this bug.
     */
    @Override
    public void putValue(String key, String value) {
      try (Cursor cursor = database.openCursor(handle, null)) {
        runStatement(() -> cursor.put(encodeEntry(key), encodeEntry(value)));
        if (holdsGapLock) {
          runStatement(
              () ->
                  DbInternal.getCursorImpl(cursor)
                      .lockAndGetCurrent(
                          new DatabaseEntry(), new DatabaseEntry(), LockType.RANGE_READ));
        }
      }
    }

    @Override
    public void deleteKey(String key) {
      holdsGapLock |=
          runStatement(() -> database.delete(handle, encodeEntry(key))) != OperationStatus.SUCCESS;
    }

    @Override
    public SortedMap<String, String> scanRange(String start, String end) {
      holdsGapLock = true;
      return runStatement(
          () -> {
            var rows = new TreeMap<String, String>();
            DatabaseEntry key = encodeEntry(start);
            var value = new DatabaseEntry();
            try (Cursor cursor = database.openCursor(handle, null)) {
              for (Get move = Get.SEARCH_GTE;
                  cursor.get(key, value, move, null) != null && decodeEntry(key).compareTo(end) < 0;
                  move = Get.NEXT) {
                rows.put(decodeEntry(key), decodeEntry(value));
              }
            }
            return rows;
          });
    }

    @Override
    public void commitTransaction() {
      handle.commit();
      sessionIds.remove(locker);
    }

    @Override
    public void rollBackTransaction() {
      handle.abort();
      sessionIds.remove(locker);
    }

    private @Nullable String readValue(String key, LockMode mode) {
      var value = new DatabaseEntry();
      OperationStatus status =
          runStatement(() -> database.get(handle, encodeEntry(key), value, mode));
      holdsGapLock |= status != OperationStatus.SUCCESS;
      return status == OperationStatus.SUCCESS ? decodeEntry(value) : null;
    }
  }
}
