package isofarm.execution;

import static isofarm.execution.AccessSet.haveCommonKey;

import isofarm.history.step.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Predicts lock waits from the keys that open transactions have accessed. Which accesses conflict
 * is learned from the target's replies. A wrong prediction costs time or coverage, never
 * correctness.
 */
final class LockModel {
  private static final int LOCK_MODE_COUNT = 2;

  /** The completed operations of the open transactions. */
  private final List<AccessSet> transactions = new ArrayList<>();

  /** By session, its unanswered operation, in release order. */
  private final Map<Integer, Request> pendingRequests = new LinkedHashMap<>();

  /** By requested and held mode: how much more often that pair has blocked than it has passed. */
  private final int[][] blockingBalance = new int[LOCK_MODE_COUNT][LOCK_MODE_COUNT];

  void addPendingRequest(int session, Request request) {
    pendingRequests.put(session, request);
  }

  boolean hasPendingRequest(int session) {
    return pendingRequests.containsKey(session);
  }

  /**
   * Learns from whether the pending request of {@code session} blocked or got an immediate reply.
   */
  void recordOutcome(int session, boolean hasBlocked) {
    Request request = pendingRequests.get(session);
    if (request == null) {
      return;
    }
    int heldModes = findHeldModes(session, request);
    if (heldModes != 0) {
      blockingBalance[getLockMode(request)][heldModes == AccessSet.READ ? 0 : 1] +=
          hasBlocked ? 1 : -1;
    }
  }

  /** Returns the modes in which other transactions have accessed a key of {@code request}. */
  int findHeldModes(int session, Request request) {
    AccessSet.Query query = AccessSet.Query.forRequest(request);
    int modes = 0;
    for (AccessSet holder : transactions) {
      modes |= holder.session == session ? 0 : holder.findModes(query);
    }
    return modes;
  }

  /** Returns the union of {@link #findHeldModes} over the writes of {@code session}. */
  int findHeldModesOfWrites(int session) {
    AccessSet own = findTransaction(session);
    int modes = 0;
    for (Request request : own == null ? List.<Request>of() : own.requests) {
      modes |= request.verb().isWrite() ? findHeldModes(session, request) : 0;
    }
    return modes;
  }

  boolean hasWritten(int session) {
    AccessSet own = findTransaction(session);
    return own != null && own.hasWritten();
  }

  void completeRequest(int session) {
    Request request = pendingRequests.remove(session);
    if (request != null) {
      addAccess(session, request);
    }
  }

  void addAccess(int session, Request request) {
    AccessSet own = findTransaction(session);
    if (own == null) {
      own = new AccessSet(session);
      transactions.add(own);
    }
    own.addRequest(request);
  }

  void endTransaction(int session) {
    pendingRequests.remove(session);
    transactions.remove(findTransaction(session));
  }

  private @Nullable AccessSet findTransaction(int session) {
    for (AccessSet transaction : transactions) {
      if (transaction.session == session) {
        return transaction;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code request} would make {@code session} wait for a session that waits for
   * it.
   */
  boolean closesCycle(int session, Request request) {
    Set<Integer> reached = new HashSet<>();
    Deque<Integer> holders = new ArrayDeque<>(listHolders(session, request));
    while (!holders.isEmpty()) {
      int holder = holders.remove();
      Request pending = pendingRequests.get(holder);
      if (reached.add(holder) && pending != null) {
        holders.addAll(listHolders(holder, pending));
      }
    }
    return reached.contains(session);
  }

  private List<Integer> listHolders(int waiter, Request request) {
    List<Integer> holders = new ArrayList<>();
    for (AccessSet holder : transactions) {
      int modes = holder.session == waiter ? 0 : holder.findModes(request);
      int[] balances = blockingBalance[getLockMode(request)];
      if (((modes & AccessSet.READ) != 0 && balances[0] >= 0)
          || (modes > AccessSet.READ && balances[1] >= 0)) {
        holders.add(holder.session);
      }
    }
    // A new lock request also queues behind earlier conflicting ones; an upgrade does not.
    for (Map.Entry<Integer, Request> earlier : pendingRequests.entrySet()) {
      if (earlier.getKey() == waiter || hasAccessed(waiter, request)) {
        break;
      } else if (areConflicting(request, earlier.getValue())) {
        holders.add(earlier.getKey());
      }
    }
    return holders;
  }

  /** Returns whether {@code request} would be a second waiter for a key. */
  boolean joinsQueue(int session, Request request) {
    return !hasAccessed(session, request)
        && pendingRequests.values().stream().anyMatch(pending -> areConflicting(request, pending));
  }

  /**
   * Returns whether an earlier write still waits for the key that {@code session} waited to write.
   */
  boolean hasEarlierWaiter(int session) {
    Request request = pendingRequests.get(session);
    if (request == null || !request.verb().isWrite() || hasAccessed(session, request)) {
      return false;
    }
    return pendingRequests.entrySet().stream()
        .takeWhile(earlier -> earlier.getKey() != session)
        .anyMatch(
            earlier ->
                earlier.getValue().verb().isWrite() && haveCommonKey(request, earlier.getValue()));
  }

  private boolean hasAccessed(int session, Request request) {
    AccessSet own = findTransaction(session);
    return own != null && own.findModes(request) != 0;
  }

  private boolean areConflicting(Request request, Request held) {
    return blockingBalance[getLockMode(request)][getLockMode(held)] >= 0
        && haveCommonKey(request, held);
  }

  private static int getLockMode(Request request) {
    return AccessSet.getMode(request) == AccessSet.READ ? 0 : 1;
  }
}
