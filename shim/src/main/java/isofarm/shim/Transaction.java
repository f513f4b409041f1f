package isofarm.shim;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An open transaction, whose calls may block. It ends with a successful {@link #commitTransaction}
 * or else with one {@link #rollBackTransaction}, which also follows a failed commit.
 */
public interface Transaction extends LockWaiter {
  /** Returns null if {@code key} is absent. */
  byte @Nullable [] getValue(byte[] key) throws Exception;

  void putValue(byte[] key, byte[] value) throws Exception;

  void commitTransaction() throws Exception;

  void rollBackTransaction() throws Exception;

  /** Frees resources after the end. No call from another thread overlaps or follows this one. */
  default void closeTransaction() {}

  /** Must be one atomic write, not a read followed by a write. */
  default void appendValue(byte[] key, byte[] suffix) throws Exception {
    throw new UnsupportedOperationException("appendValue");
  }

  /** Returns false if {@code key} was absent and the store therefore wrote nothing, as in SQL. */
  default boolean deleteKey(byte[] key) throws Exception {
    throw new UnsupportedOperationException("deleteKey");
  }

  default byte @Nullable [] getValueForUpdate(byte[] key) throws Exception {
    throw new UnsupportedOperationException("getValueForUpdate");
  }

  /**
   * Passes each key and value from {@code start} up to but excluding {@code end}, which is greater,
   * to {@code rows}, in the order of unsigned bytes.
   */
  default void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows)
      throws Exception {
    throw new UnsupportedOperationException("scanRange");
  }

  /**
   * Passes the first {@code limit} rows of the range to {@code rows}, from the greatest key down if
   * {@code isReverse}. Only a scan with an option calls this method.
   *
   * @param limit positive; {@link Integer#MAX_VALUE} for none
   */
  default void scanRange(
      byte[] start, byte[] end, boolean isReverse, int limit, BiConsumer<byte[], byte[]> rows)
      throws Exception {
    throw new UnsupportedOperationException("scanRange with options");
  }

  /** Deletes the keys from {@code start} up to but excluding {@code end}, which is greater. */
  default void deleteRange(byte[] start, byte[] end) throws Exception {
    throw new UnsupportedOperationException("deleteRange");
  }

  default void setSavepoint(String name) throws Exception {
    throw new UnsupportedOperationException("setSavepoint");
  }

  /**
   * Undoes the writes since the savepoint {@code name}, which remains, and discards later
   * savepoints.
   */
  default void rollBackToSavepoint(String name) throws Exception {
    throw new UnsupportedOperationException("rollBackToSavepoint");
  }

  /**
   * Writes {@code value} if {@code key} exists with {@code expectedValue}, and returns whether it
   * did.
   */
  default boolean putIfEqual(byte[] key, byte[] expectedValue, byte[] value) throws Exception {
    throw new UnsupportedOperationException("putIfEqual");
  }

  /**
   * Makes the statement that {@code thread} is executing fail, because its client has disconnected.
   * Another thread calls this. Override it if an interrupt damages the store.
   */
  default void cancelStatement(Thread thread) {
    thread.interrupt();
  }

  /**
   * Called from another thread if every open transaction waits for a lock, on the one that began to
   * wait last. A store whose deadlock detection is slow or incomplete can abort the statement here.
   */
  default void resolveDeadlock(Thread thread) {}
}
