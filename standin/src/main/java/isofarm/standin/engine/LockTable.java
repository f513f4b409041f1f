package isofarm.standin.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shared and exclusive locks on arbitrary resources. Queues are first-in first-out, except that an
 * upgrade goes to the front. A deadlock is resolved by the request that closes it, so no wait-for
 * cycle is ever observable; the victim is the youngest transaction of the cycle.
 */
public final class LockTable {
  private final Set<Bug> bugs;
  private Map<Object, Lock> locks = new HashMap<>();
  private final Queue<Transaction> runnable = new ArrayDeque<>();
  private long lastStartOrder;

  public LockTable(Set<Bug> bugs) {
    this.bugs = bugs;
  }

  long allocateStartOrder() {
    return ++lastStartOrder;
  }

  /**
   * Returns true if {@code transaction} now holds the lock. Otherwise the caller must return at
   * once, and {@link #pollRunnable} reports the transaction when it has the lock or was aborted.
   */
  public boolean acquireLock(Transaction transaction, Object resource, LockMode mode) {
    Lock lock = locks.get(resource);
    if (lock == null) {
      lock = new Lock(resource);
      locks.put(resource, lock);
    }
    LockRequest held = lock.findHolder(transaction);
    if (held != null && held.mode.compareTo(mode) >= 0) {
      return true;
    }
    boolean isUpgrade = held != null;
    LockRequest request = new LockRequest(transaction, lock, mode);
    if ((isUpgrade || lock.queue.isEmpty()) && lock.isCompatibleWithHolders(request)) {
      lock.grantRequest(request);
      return true;
    }
    lock.queue.add(isUpgrade ? 0 : lock.queue.size(), request);
    transaction.awaitedLock = request;
    resolveDeadlocks(transaction);
    return false;
  }

  /** Returns the next transaction whose wait ended, in the order of those events, or null. */
  public @Nullable Transaction pollRunnable() {
    return runnable.poll();
  }

  /** Queues {@code transaction} for {@link #pollRunnable} after a wait for anything but a lock. */
  public void markRunnable(Transaction transaction) {
    runnable.add(transaction);
  }

  /** Returns the transactions that {@code transaction} waits for; empty if it is not waiting. */
  public Set<Transaction> findBlockers(Transaction transaction) {
    LockRequest request = transaction.awaitedLock;
    return request == null ? Set.of() : request.lock.findBlockers(request);
  }

  public void releaseAllLocks(Transaction transaction) {
    for (int index = 0; index < transaction.heldLocks.size(); index++) {
      releaseLock(transaction.heldLocks.get(index));
    }
    transaction.heldLocks.clear();
  }

  public void releaseSharedLocks(Transaction transaction) {
    for (Iterator<LockRequest> held = transaction.heldLocks.iterator(); held.hasNext(); ) {
      LockRequest request = held.next();
      if (request.mode == LockMode.SHARED) {
        held.remove();
        releaseLock(request);
      }
    }
  }

  /** Rebuilds the table and each lock's holder list. */
  public void rehashLocks() {
    List<Lock> liveLocks = new ArrayList<>(locks.values());
    locks = new HashMap<>();
    for (Lock lock : liveLocks) {
      locks.put(lock.resource, lock);
      if (bugs.contains(Bug.REHASH_DROPS_SHARERS) && lock.queue.isEmpty()) {
        lock.holders.subList(1, lock.holders.size()).clear();
      }
    }
  }

  void cancelWait(Transaction transaction) {
    LockRequest request = transaction.awaitedLock;
    if (request != null) {
      endWait(request);
      grantWaiters(request.lock);
    }
  }

  private void releaseLock(LockRequest held) {
    Lock lock = held.lock;
    lock.holders.remove(held);
    if (bugs.contains(Bug.UPGRADE_ON_ANY_RELEASE)
        && !lock.queue.isEmpty()
        && lock.findHolder(lock.queue.get(0).owner) != null) {
      grantFirstWaiter(lock);
    }
    grantWaiters(lock);
  }

  private void grantWaiters(Lock lock) {
    boolean hasGrantedShared = false;
    while (!lock.queue.isEmpty() && lock.isCompatibleWithHolders(lock.queue.get(0))) {
      hasGrantedShared = lock.queue.get(0).mode == LockMode.SHARED;
      grantFirstWaiter(lock);
    }
    if (bugs.contains(Bug.GROUP_GRANT_OVERRUN) && hasGrantedShared && !lock.queue.isEmpty()) {
      grantFirstWaiter(lock);
    }
    if (lock.holders.isEmpty()) {
      locks.remove(lock.resource, lock);
    }
  }

  private void grantFirstWaiter(Lock lock) {
    LockRequest request = lock.queue.get(0);
    endWait(request);
    lock.grantRequest(request);
  }

  private void endWait(LockRequest request) {
    request.lock.queue.remove(request);
    request.owner.awaitedLock = null;
    runnable.add(request.owner);
  }

  /** Every new cycle passes through {@code requester}, but one request can close several. */
  private void resolveDeadlocks(Transaction requester) {
    Transaction victim;
    while ((victim = findVictim(requester, requester, new HashSet<>())) != null) {
      if (bugs.contains(Bug.VICTIM_CLEARS_HOLDERS)) {
        requireNonNull(victim.awaitedLock).lock.holders.clear();
      }
      victim.abortTransaction(Transaction.DEADLOCK);
    }
  }

  /**
   * Returns the youngest transaction on a path from {@code waiter} to {@code requester}, or null.
   */
  private @Nullable Transaction findVictim(
      Transaction waiter, Transaction requester, Set<Transaction> visited) {
    for (Transaction blocker : findBlockers(waiter)) {
      if (blocker == requester) {
        return waiter;
      }
      Transaction victim = visited.add(blocker) ? findVictim(blocker, requester, visited) : null;
      if (victim != null) {
        return victim.startOrder > waiter.startOrder ? victim : waiter;
      }
    }
    return null;
  }
}
