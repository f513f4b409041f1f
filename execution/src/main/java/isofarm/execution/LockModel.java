package isofarm.execution;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Predicts lock waits from the keys that open transactions have accessed. Which accesses conflict
 * is learned from the target's replies. A wrong prediction costs time or coverage, never
 * correctness.
 */
final class LockModel {
  private static final int LOCK_MODE_COUNT = 2;

  /** By session, the completed operations of its open transaction. */
  private final Map<Integer, List<Request>> accesses = new HashMap<>();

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
    int strongestMode = -1;
    for (Map.Entry<Integer, List<Request>> holder : accesses.entrySet()) {
      if (holder.getKey() == session) {
        continue;
      }
      for (Request held : holder.getValue()) {
        if (haveCommonKey(request, held)) {
          strongestMode = Math.max(strongestMode, getLockMode(held));
        }
      }
    }
    if (strongestMode >= 0) {
      blockingBalance[getLockMode(request)][strongestMode] += hasBlocked ? 1 : -1;
    }
  }

  void completeRequest(int session) {
    Request request = pendingRequests.remove(session);
    if (request != null) {
      accesses.computeIfAbsent(session, unused -> new ArrayList<>()).add(request);
    }
  }

  void endTransaction(int session) {
    pendingRequests.remove(session);
    accesses.remove(session);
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
    accesses.forEach(
        (holder, heldRequests) -> {
          if (holder != waiter
              && heldRequests.stream().anyMatch(held -> areConflicting(request, held))) {
            holders.add(holder);
          }
        });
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
    return accesses.getOrDefault(session, List.of()).stream()
        .anyMatch(held -> haveCommonKey(request, held));
  }

  private boolean areConflicting(Request request, Request held) {
    return blockingBalance[getLockMode(request)][getLockMode(held)] >= 0
        && haveCommonKey(request, held);
  }

  private static int getLockMode(Request request) {
    return request.verb().isWrite() || request.verb() == Verb.GETFORUPDATE ? 1 : 0;
  }

  private static boolean haveCommonKey(Request first, Request second) {
    return first.coversKey(second.first()) || second.coversKey(first.first());
  }
}
