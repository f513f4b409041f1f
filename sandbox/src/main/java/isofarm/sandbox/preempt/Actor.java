package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestThread;
import java.util.ArrayList;
import java.util.List;

/**
 * What the hits have shown about a thread or a goroutine.
 *
 * <p>Nearly every mutex is a small word that an exchange changes from 0. So the actor holds a lock
 * from such an exchange until its next atomic instruction on that word, or until the word is 0.
 */
final class Actor {
  /** {@code size} is 0 if the word does not show whether the lock is free. */
  record Lock(long address, int size) {}

  private static final int MAX_LOCK_COUNT = 8;

  final long id;
  final List<Lock> locks = new ArrayList<>();
  boolean isClientThread;

  /** That of the native site that the actor is passing; otherwise 0. */
  long operandAddress;

  /** That of the latest sampled access. */
  Contention contention = Contention.UNKNOWN;

  /**
   * The address of the latest sampled read that raced, unless an atomic instruction has followed.
   */
  long racingReadAddress;

  private long armingCount;

  Actor(long id) {
    this.id = id;
  }

  /** Releases may have gone unseen if {@code armingCount} has changed. */
  void dropReleasedLocks(GuestThread thread, long armingCount) {
    boolean hasGap = this.armingCount != armingCount;
    this.armingCount = armingCount;
    locks.removeIf(lock -> lock.size() == 0 ? hasGap : isFree(thread, lock));
  }

  /** Called before the atomic instruction of {@code site} accesses {@code address}. */
  void recordAtomic(GuestThread thread, Site site, long address) {
    racingReadAddress = 0;
    boolean wasHeld = locks.removeIf(lock -> lock.address() == address);
    if (site.acquiresLock && locks.size() < MAX_LOCK_COUNT) {
      locks.add(new Lock(address, 0));
    } else if (!wasHeld && site.canAcquireLock()) {
      Lock lock = new Lock(address, site.getLockSize());
      if (locks.size() < MAX_LOCK_COUNT && isFree(thread, lock)) {
        locks.add(lock);
      }
    }
  }

  /** Called before a call of lock or unlock in Java, where a lock has no fixed address. */
  void recordLockCall(boolean isLock) {
    if (isLock && locks.size() < MAX_LOCK_COUNT) {
      locks.add(new Lock(0, 0));
    } else if (!isLock) {
      locks.remove(new Lock(0, 0));
    }
  }

  private static boolean isFree(GuestThread thread, Lock lock) {
    return thread.memory.readIntOrZero(lock.address()) << (Integer.SIZE - Byte.SIZE * lock.size())
        == 0;
  }
}
