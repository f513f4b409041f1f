package isofarm.rocksdb;

import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** One RocksDB transaction. */
final class RocksTransaction implements Transaction {
  private interface LockingCall {
    void execute() throws RocksDBException;
  }

  private final org.rocksdb.Transaction handle;
  private final Map<Long, Integer> sessionIdsByTransactionId;
  private final ReadOptions readOptions = new ReadOptions();

  RocksTransaction(
      org.rocksdb.Transaction handle,
      TransactionOptions options,
      Map<Long, Integer> sessionIdsByTransactionId) {
    this.handle = handle;
    this.sessionIdsByTransactionId = sessionIdsByTransactionId;
    sessionIdsByTransactionId.put(handle.getID(), options.sessionId());
    if (options.level().equals("snapshot-isolation")) {
      // setSnapshot only validates writes. Reads use the snapshot only if their options name it.
      handle.setSnapshot();
      readOptions.setSnapshot(handle.getSnapshot());
    }
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) throws RocksDBException {
    return handle.get(readOptions, key);
  }

  @Override
  public byte @Nullable [] getValueForUpdate(byte[] key) throws RocksDBException {
    byte[][] value = new byte[1][];
    callWithLock(() -> value[0] = handle.getForUpdate(readOptions, key, /* exclusive= */ true));
    return value[0];
  }

  @Override
  public void putValue(byte[] key, byte[] value) throws RocksDBException {
    callWithLock(() -> handle.put(key, value));
  }

  @Override
  public void appendValue(byte[] key, byte[] suffix) throws RocksDBException {
    callWithLock(() -> handle.merge(key, suffix));
  }

  @Override
  public boolean deleteKey(byte[] key) throws RocksDBException {
    callWithLock(() -> handle.delete(key));
    return true;
  }

  @Override
  public void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows)
      throws RocksDBException {
    // The transaction's iterator, unlike the database's, includes its own buffered writes.
    try (Slice bound = new Slice(end);
        ReadOptions options = new ReadOptions(readOptions).setIterateUpperBound(bound);
        RocksIterator iterator = handle.getIterator(options)) {
      for (iterator.seek(start); iterator.isValid(); iterator.next()) {
        rows.accept(iterator.key(), iterator.value());
      }
      // A failed iterator is only invalid; unchecked, its error would look like missing keys.
      iterator.status();
    }
  }

  @Override
  public void commitTransaction() throws RocksDBException {
    handle.commit();
  }

  @Override
  public void rollBackTransaction() throws RocksDBException {
    handle.rollback();
  }

  /** A thread in a native lock wait has the Java state RUNNABLE. */
  @Override
  public boolean isWaitingForLock(Thread thread) {
    return handle.getWaitingTxns().getTransactionIds().length > 0;
  }

  @Override
  public List<Integer> listLockHolders() {
    return Arrays.stream(handle.getWaitingTxns().getTransactionIds())
        .mapToObj(sessionIdsByTransactionId::get)
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void closeTransaction() {
    sessionIdsByTransactionId.remove(handle.getID());
    handle.close();
    readOptions.close();
  }

  /** A native wait cannot be interrupted, so it has a short timeout and is then continued. */
  private static void callWithLock(LockingCall call) throws RocksDBException {
    while (true) {
      try {
        call.execute();
        return;
      } catch (RocksDBException failure) {
        Status status = failure.getStatus();
        if (status == null
            || status.getSubCode() != Status.SubCode.LockTimeout
            || Thread.interrupted()) {
          throw failure;
        }
      }
    }
  }
}
