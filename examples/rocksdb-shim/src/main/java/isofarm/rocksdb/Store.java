package isofarm.rocksdb;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.rocksdb.FlushOptions;
import org.rocksdb.OptimisticTransactionDB;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.Transaction;
import org.rocksdb.TransactionDB;
import org.rocksdb.TransactionDBOptions;
import org.rocksdb.TransactionOptions;
import org.rocksdb.WriteOptions;

/** A TransactionDB, which locks keys, or an OptimisticTransactionDB, which validates at commit. */
final class Store {
  static final List<String> TASKS = List.of("flush", "compact");

  /** A native lock wait cannot be interrupted, so this bounds how late a disconnect is noticed. */
  private static final long LOCK_TIMEOUT_MILLIS = 100;

  /** The maximum session count. RocksDB reports any longer chain of waits as a deadlock. */
  private static final long DEADLOCK_DETECTION_DEPTH = 1024;

  private final RocksDB database;
  private final Supplier<Transaction> transactionFactory;

  Store(boolean optimistic, Path dataDirectory) throws RocksDBException {
    RocksDB.loadLibrary();
    Options options =
        new Options()
            .setCreateIfMissing(true)
            // Preallocation would reserve 70 MB for each instance's log.
            .setAllowFAllocate(false)
            // Background work runs only as a scheduled task, so that schedules are repeatable.
            .setDisableAutoCompactions(true)
            // APPEND is a native merge. A read and a write would turn a legal lost update into a
            // corrupt list.
            .setMergeOperator(new StringAppendOperator(""));
    WriteOptions writeOptions = new WriteOptions();
    if (optimistic) {
      OptimisticTransactionDB opened =
          OptimisticTransactionDB.open(options, dataDirectory.toString());
      database = opened;
      transactionFactory = () -> opened.beginTransaction(writeOptions);
    } else {
      TransactionDB opened =
          TransactionDB.open(options, new TransactionDBOptions(), dataDirectory.toString());
      TransactionOptions transactionOptions =
          new TransactionOptions()
              .setDeadlockDetect(true)
              .setDeadlockDetectDepth(DEADLOCK_DETECTION_DEPTH)
              .setLockTimeout(LOCK_TIMEOUT_MILLIS);
      database = opened;
      transactionFactory = () -> opened.beginTransaction(writeOptions, transactionOptions);
    }
  }

  boolean hasLocks() {
    return database instanceof TransactionDB;
  }

  String describeBuild() {
    return "RocksDB " + RocksDB.rocksdbVersion() + " " + database.getClass().getSimpleName();
  }

  Transaction beginTransaction() {
    return transactionFactory.get();
  }

  void runTask(String task) throws RocksDBException {
    switch (task) {
      case "flush" -> {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
          database.flush(options);
        }
      }
      case "compact" -> database.compactRange();
      default -> throw new IllegalArgumentException("task must be one of " + TASKS + ": " + task);
    }
  }

  void deleteAllKeys() throws RocksDBException {
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        database.delete(iterator.key());
      }
      iterator.status();
    }
  }
}
