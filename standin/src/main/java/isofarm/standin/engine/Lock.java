package isofarm.standin.engine;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The holders and the wait queue of one resource. */
final class Lock {
  final Object resource;
  final List<LockRequest> holders = new ArrayList<>(2);
  final List<LockRequest> queue = new ArrayList<>();

  Lock(Object resource) {
    this.resource = resource;
  }

  @Nullable LockRequest findHolder(Transaction transaction) {
    for (int index = 0; index < holders.size(); index++) {
      if (holders.get(index).owner == transaction) {
        return holders.get(index);
      }
    }
    return null;
  }

  boolean isCompatibleWithHolders(LockRequest request) {
    for (int index = 0; index < holders.size(); index++) {
      if (holders.get(index).conflictsWith(request)) {
        return false;
      }
    }
    return true;
  }

  /** Makes {@code request} a holder, or upgrades the lock that its owner already holds. */
  void grantRequest(LockRequest request) {
    LockRequest held = findHolder(request.owner);
    if (held == null) {
      holders.add(request);
      request.owner.heldLocks.add(request);
    } else {
      held.mode = request.mode;
    }
  }

  /** Returns the holders, then the earlier waiters, that conflict with the queued request. */
  Set<Transaction> findBlockers(LockRequest request) {
    Set<Transaction> blockers = new LinkedHashSet<>();
    for (LockRequest holder : holders) {
      if (holder.conflictsWith(request)) {
        blockers.add(holder.owner);
      }
    }
    for (LockRequest waiter : queue.subList(0, queue.indexOf(request))) {
      if (waiter.conflictsWith(request)) {
        blockers.add(waiter.owner);
      }
    }
    return blockers;
  }
}
