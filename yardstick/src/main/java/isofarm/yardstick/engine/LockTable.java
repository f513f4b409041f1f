package isofarm.yardstick.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shared and exclusive row locks with FIFO queues. The request that closes a cycle is refused. */
final class LockTable {
  enum Mode {
    SHARED,
    EXCLUSIVE
  }

  /** The lock state of one transaction. */
  static final class Owner {
    private final long sessionId;
    private final Set<RowLock> heldLocks = new LinkedHashSet<>();
    private @Nullable RowLock awaitedLock;
    private Mode requestedMode = Mode.SHARED;

    Owner(long sessionId) {
      this.sessionId = sessionId;
    }
  }

  private static final class RowLock {
    final String key;
    final Map<Owner, Mode> holders = new LinkedHashMap<>();
    final List<Owner> waiters = new ArrayList<>();

    RowLock(String key) {
      this.key = key;
    }
  }

  private static final int ESCALATION_LOCK_COUNT = 5;
  private static final int LONG_CYCLE_LENGTH = 4;

  private final BugSwitches bugs;
  private final Object monitor;
  private final Map<String, RowLock> locks = new HashMap<>();

  /** Every caller must hold {@code monitor}, which a waiting request releases. */
  LockTable(BugSwitches bugs, Object monitor) {
    this.bugs = bugs;
    this.monitor = monitor;
  }

  /** Blocks until the lock is granted. Returns false if waiting would deadlock. */
  boolean acquireLock(Owner owner, String key, Mode mode) throws InterruptedException {
    if (owner.heldLocks.size() >= ESCALATION_LOCK_COUNT
        && bugs.isEnabled(InjectedBug.LOCKING_ESCALATION_DROPS_LOCKS)) {
      releaseLocks(owner, Set.of(Mode.SHARED));
    }
    RowLock lock = locks.computeIfAbsent(key, RowLock::new);
    Mode heldMode = lock.holders.get(owner);
    if (heldMode == mode || heldMode == Mode.EXCLUSIVE) {
      if (bugs.isEnabledAfterThreshold(InjectedBug.LOCKING_LATE_DOWNGRADE)) {
        lock.holders.put(owner, mode);
        grantWaiters(lock);
      }
      return true;
    }
    owner.awaitedLock = lock;
    owner.requestedMode = mode;
    // An upgrade goes first, because the other waiters wait for its shared lock.
    lock.waiters.add(heldMode == null ? lock.waiters.size() : 0, owner);
    grantWaiters(lock);
    int cycleLength = measurePath(owner, owner, new HashSet<>());
    if (cycleLength >= LONG_CYCLE_LENGTH) {
      bugs.crashIfEnabled(
          InjectedBug.LOCKING_LONG_CYCLE_CRASH,
          "wait-for path of length " + cycleLength + " overflows its buffer");
    }
    if (cycleLength > 0) {
      lock.waiters.remove(owner);
      owner.awaitedLock = null;
      grantWaiters(lock);
      return false;
    }
    while (owner.awaitedLock != null) {
      monitor.wait();
    }
    return true;
  }

  /** Releases the locks that {@code owner} holds in one of {@code modes}. */
  void releaseLocks(Owner owner, Set<Mode> modes) {
    for (RowLock lock : List.copyOf(owner.heldLocks)) {
      if (modes.contains(lock.holders.get(owner))) {
        owner.heldLocks.remove(lock);
        lock.holders.remove(owner);
        grantWaiters(lock);
        if (lock.holders.isEmpty()) {
          locks.remove(lock.key);
        }
      }
    }
  }

  /** Returns session identifiers in the order waiter, blocker, waiter, blocker. */
  List<Long> listWaits() {
    var waits = new ArrayList<Long>();
    for (RowLock lock : locks.values()) {
      for (Owner waiter : lock.waiters) {
        for (Owner blocker : listBlockers(waiter)) {
          waits.addAll(List.of(waiter.sessionId, blocker.sessionId));
        }
      }
    }
    return waits;
  }

  private void grantWaiters(RowLock lock) {
    int grantedReaderCount = 0;
    while (!lock.waiters.isEmpty()) {
      Owner waiter = lock.waiters.get(0);
      boolean joinsGroup =
          grantedReaderCount >= 2
              && bugs.isEnabled(InjectedBug.LOCKING_GROUP_GRANT_INCLUDES_WRITER);
      if (!joinsGroup && !listBlockers(waiter).isEmpty()) {
        return;
      }
      grantedReaderCount = waiter.requestedMode == Mode.SHARED ? grantedReaderCount + 1 : 0;
      lock.waiters.remove(0);
      lock.holders.put(waiter, waiter.requestedMode);
      waiter.heldLocks.add(lock);
      waiter.awaitedLock = null;
      monitor.notifyAll();
    }
  }

  /**
   * Returns the conflicting holders of the lock that {@code waiter} awaits, and earlier waiters.
   */
  private List<Owner> listBlockers(Owner waiter) {
    var blockers = new ArrayList<Owner>();
    RowLock lock = waiter.awaitedLock;
    if (lock == null) {
      return blockers;
    }
    boolean excludesReaders =
        waiter.requestedMode == Mode.EXCLUSIVE
            && !(lock.holders.containsKey(waiter)
                && bugs.isEnabled(InjectedBug.LOCKING_UPGRADE_IGNORES_READERS));
    for (var holder : lock.holders.entrySet()) {
      if (!holder.getKey().equals(waiter)
          && (excludesReaders || holder.getValue() == Mode.EXCLUSIVE)) {
        blockers.add(holder.getKey());
      }
    }
    blockers.addAll(lock.waiters.subList(0, lock.waiters.indexOf(waiter)));
    return blockers;
  }

  /** Returns the length of a wait-for path from {@code source} to {@code target}, or 0. */
  private int measurePath(Owner source, Owner target, Set<Owner> visited) {
    for (Owner blocker : listBlockers(source)) {
      if (blocker.equals(target)) {
        return 1;
      }
      int length = visited.add(blocker) ? measurePath(blocker, target, visited) : 0;
      if (length > 0) {
        return length + 1;
      }
    }
    return 0;
  }
}
