package isofarm.shim;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An open transaction, whose calls may block. It ends with a successful {@link #commitTransaction}
 * or else with one {@link #rollBackTransaction}, which also follows a failed commit.
 */
public interface Transaction {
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
   * Returns whether the statement that {@code thread} is executing waits for a lock. Another thread
   * calls this. The answer may stay true after the lock is granted, because the library also
   * requires that the kernel has not woken {@code thread}.
   *
   * <p>The default suits an embedded Java store. Override it if locks are awaited in native code or
   * in another process, or omit {@link Feature#WAITS} if statements never wait for locks.
   */
  default boolean isWaitingForLock(Thread thread) {
    Thread.State state = thread.getState();
    return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
  }

  /**
   * Returns the {@link TransactionOptions#sessionId} of each transaction that this one waits for,
   * if known. They let isofarm end a deadlock that the store does not detect.
   */
  default List<Integer> listLockHolders() {
    return List.of();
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
