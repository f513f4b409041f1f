package isofarm.je;

import static com.sleepycat.je.OperationStatus.SUCCESS;

import com.sleepycat.je.Cursor;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.LockMode;
import com.sleepycat.je.OperationStatus;
import isofarm.shim.Transaction;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One JE transaction. */
record JeTransaction(Database database, com.sleepycat.je.Transaction handle)
    implements Transaction {
  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return readValue(key, LockMode.DEFAULT);
  }

  @Override
  public byte @Nullable [] getValueForUpdate(byte[] key) {
    return readValue(key, LockMode.RMW);
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    database.put(handle, new DatabaseEntry(key), new DatabaseEntry(value));
  }

  @Override
  public boolean deleteKey(byte[] key) {
    return database.delete(handle, new DatabaseEntry(key)) == SUCCESS;
  }

  @Override
  public void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows) {
    DatabaseEntry key = new DatabaseEntry(start);
    DatabaseEntry value = new DatabaseEntry();
    try (Cursor cursor = database.openCursor(handle, null)) {
      for (OperationStatus status = cursor.getSearchKeyRange(key, value, null);
          status == SUCCESS && Arrays.compareUnsigned(key.getData(), end) < 0;
          status = cursor.getNext(key, value, null)) {
        rows.accept(key.getData(), value.getData());
      }
    }
  }

  @Override
  public void commitTransaction() {
    handle.commit();
  }

  @Override
  public void rollBackTransaction() {
    handle.abort();
  }

  /** An interrupt would invalidate the whole environment, so the lock timeout ends the wait. */
  @Override
  public void cancelStatement(Thread thread) {}

  private byte @Nullable [] readValue(byte[] key, LockMode mode) {
    DatabaseEntry value = new DatabaseEntry();
    return database.get(handle, new DatabaseEntry(key), value, mode) == SUCCESS
        ? value.getData()
        : null;
  }
}
