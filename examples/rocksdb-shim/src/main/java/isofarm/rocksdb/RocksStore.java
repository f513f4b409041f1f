package isofarm.rocksdb;

import static isofarm.shim.Feature.APPEND;
import static isofarm.shim.Feature.BATCH;
import static isofarm.shim.Feature.DELETE;
import static isofarm.shim.Feature.LOCK;
import static isofarm.shim.Feature.MAINTAIN;
import static isofarm.shim.Feature.RESET;
import static isofarm.shim.Feature.SCAN;
import static isofarm.shim.Feature.WAITS;

import isofarm.shim.Feature;
import isofarm.shim.Shim;
import isofarm.shim.Store;
import isofarm.shim.TransactionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.OptimisticTransactionDB;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.Status;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.Transaction;
import org.rocksdb.TransactionDB;
import org.rocksdb.TransactionDBOptions;
import org.rocksdb.WriteOptions;

/** A TransactionDB, which locks keys, or an OptimisticTransactionDB, which validates at commit. */
public final class RocksStore implements Store {
  /** A native lock wait cannot be interrupted, so this bounds how late a disconnect is noticed. */
  private static final long LOCK_TIMEOUT_MILLIS = 100;

  /** The maximum session count. RocksDB reports any longer chain of waits as a deadlock. */
  private static final long DEADLOCK_DETECTION_DEPTH = 1024;

  /** RocksDB's own default, 64 MiB, which no run fills. */
  private static final String DEFAULT_WRITE_BUFFER_BYTES = "67108864";

  private final Map<Long, Integer> sessionIdsByTransactionId = new ConcurrentHashMap<>();
  private final RocksDB database;
  private final Supplier<Transaction> transactionFactory;

  RocksStore(boolean optimistic, Path dataDirectory, String storage) throws RocksDBException {
    RocksDB.loadLibrary();
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(
                Long.parseLong(
                    System.getenv().getOrDefault("WRITE_BUFFER_BYTES", DEFAULT_WRITE_BUFFER_BYTES)))
            // Preallocation would reserve 70 MB for each instance's log.
            .setAllowFAllocate(false)
            // Background work runs only as a scheduled task, so that schedules are repeatable.
            .setDisableAutoCompactions(true)
            // A run flushes and compacts thousands of times.
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            // APPEND is a native merge. A read and a write would turn a legal lost update into a
            // corrupt list.
            .setMergeOperator(new StringAppendOperator(""));
    WriteOptions writeOptions =
        new WriteOptions().setDisableWAL(storage.equals("no-log")).setSync(storage.equals("sync"));
    if (storage.equals("memory")) {
      // On a disk, the syncs of flushes and compactions take most of a run's time.
      options.setEnv(new RocksMemEnv(Env.getDefault()));
    }
    if (optimistic) {
      OptimisticTransactionDB opened =
          OptimisticTransactionDB.open(options, dataDirectory.toString());
      database = opened;
      transactionFactory = () -> opened.beginTransaction(writeOptions);
    } else {
      TransactionDB opened =
          TransactionDB.open(options, new TransactionDBOptions(), dataDirectory.toString());
      var transactionOptions =
          new org.rocksdb.TransactionOptions()
              .setDeadlockDetect(true)
              .setDeadlockDetectDepth(DEADLOCK_DETECTION_DEPTH)
              .setLockTimeout(LOCK_TIMEOUT_MILLIS);
      database = opened;
      transactionFactory = () -> opened.beginTransaction(writeOptions, transactionOptions);
    }
  }

  /** SIGTERM ends the process without closing the store, whose directory is disposable. */
  public static void main(String[] arguments) throws IOException, RocksDBException {
    String storage = arguments.length == 4 ? arguments[3] : "disk";
    if (arguments.length < 3
        || arguments.length > 4
        || !Set.of("disk", "sync", "no-log", "memory").contains(storage)
        || !Set.of("pessimistic", "optimistic").contains(arguments[0])) {
      System.err.println(
          "usage: serve pessimistic|optimistic PORT DATA_DIRECTORY [disk|sync|no-log|memory]");
      System.exit(2);
    }
    Shim.serveStore(
        new RocksStore(arguments[0].equals("optimistic"), Path.of(arguments[2]), storage),
        Integer.parseInt(arguments[1]));
  }

  @Override
  public String getBuild() {
    return "RocksDB " + RocksDB.rocksdbVersion() + " " + database.getClass().getSimpleName();
  }

  @Override
  public Set<String> listLevels() {
    return Set.of("read-committed", "snapshot-isolation");
  }

  @Override
  public Set<Feature> listFeatures() {
    return Set.of(APPEND, DELETE, SCAN, LOCK, WAITS, RESET, MAINTAIN, BATCH);
  }

  @Override
  public RocksTransaction beginTransaction(TransactionOptions options) {
    return new RocksTransaction(transactionFactory.get(), options, sessionIdsByTransactionId);
  }

  /** Busy is a write conflict or a deadlock; TryAgain is too little history to exclude one. */
  @Override
  public boolean isAbort(Exception exception) {
    Status status = exception instanceof RocksDBException failure ? failure.getStatus() : null;
    return status != null
        && (status.getCode() == Status.Code.Busy || status.getCode() == Status.Code.TryAgain);
  }

  @Override
  public List<String> listTasks() {
    return List.of("flush", "compact");
  }

  @Override
  public void runTask(String task) throws RocksDBException {
    switch (task) {
      case "flush" -> {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
          database.flush(options);
        }
      }
      case "compact" -> database.compactRange();
      default -> throw new IllegalArgumentException("unknown task: " + task);
    }
  }

  @Override
  public void removeAllKeys() throws RocksDBException {
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        database.delete(iterator.key());
      }
      iterator.status();
    }
  }
}
