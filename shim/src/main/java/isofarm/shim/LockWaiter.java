package isofarm.shim;

import java.util.List;

/**
 * An object whose calls may wait for a lock: a {@link Transaction}, or a {@link Store} in {@link
 * Store#beginTransaction}.
 */
public interface LockWaiter {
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
   * Returns the {@link TransactionOptions#sessionId} of each transaction that the call waits for,
   * if known. They let isofarm end a deadlock that the store does not detect.
   */
  default List<Integer> listLockHolders() {
    return List.of();
  }
}
