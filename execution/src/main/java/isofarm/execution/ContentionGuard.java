package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a generated workload away from two kinds of contention, once the target has shown that it
 * handles them slowly or unrepeatably. Until then it changes nothing.
 *
 * <ul>
 *   <li>If deadlocks end only by timeout, a statement that would close a wait-for cycle is replaced
 *       by ROLLBACK, and the workload is told that it was aborted.
 *   <li>If waiters wake out of order, a second waiter for a key is held back until the first has
 *       replied, and the workload sees it as blocked.
 * </ul>
 */
public final class ContentionGuard implements StatementSource {
  private static final Reply AVOIDED_DEADLOCK = new Reply.Failure("ABORTED avoided deadlock");

  /** From this count on, each power of two lets a deadlock happen, so that victims stay tested. */
  private static final int FIRST_ALLOWED_DEADLOCK = 256;

  /** A reply that a {@link Lookahead} assumed can make a wake-up seem out of order. */
  private static final int WAKE_UPS_PER_TOLERATED_ERROR = 256;

  private final StatementSource source;
  private final LockModel locks = new LockModel();

  private final Set<Integer> rolledBackSessions = new HashSet<>();
  private final List<Release> heldReleases = new ArrayList<>();

  /** The session of the latest release until it replies or proves to be blocked; otherwise 0. */
  private int awaitedSession;

  /**
   * Set at the first blocked statement, so that a target that never blocks costs no bookkeeping.
   */
  private boolean isTracking;

  private boolean avoidsDeadlocks;
  private boolean avoidsQueues;
  private int predictedDeadlockCount;
  private int wakeUpCount;
  private int unorderedWakeUpCount;

  /** The sessions whose blocked operation succeeded at the current quiescence. */
  private final List<Integer> wokenSessions = new ArrayList<>();

  public ContentionGuard(StatementSource source) {
    this.source = source;
  }

  @Override
  public void acceptSlowDeadlock() {
    avoidsDeadlocks = true;
  }

  @Override
  public boolean needsReply() {
    return source.needsReply();
  }

  @Override
  public void acceptHeldRequest(int session) {
    awaitedSession = awaitedSession == session ? 0 : awaitedSession;
    locks.endTransaction(session);
  }

  @Override
  public void acceptSkippedRequest(Request request) {
    source.acceptSkippedRequest(request);
  }

  @Override
  public @Nullable Release chooseRelease() {
    if (awaitedSession != 0) {
      isTracking = true;
      trainModel(awaitedSession, true);
    }
    completeWokenRequests();
    Release release = avoidsQueues ? chooseWithoutQueueing() : source.chooseRelease();
    if (release != null && !release.isRequest()) {
      awaitedSession = 0;
      if (release.action() instanceof Action.Disconnect) {
        closeSession(release.session());
      }
      return release;
    }
    awaitedSession = release == null || release.raced() ? 0 : release.session();
    return release != null && isTracking ? admitRelease(release) : release;
  }

  private void closeSession(int session) {
    locks.endTransaction(session);
    if (heldReleases.removeIf(held -> held.session() == session)) {
      source.acceptReply(session, Reply.CLOSED);
    }
  }

  /**
   * Runs after all replies of a quiescence, when the waiters that remain really were passed over.
   */
  private void completeWokenRequests() {
    if (wokenSessions.size() == 1) {
      wakeUpCount++;
      unorderedWakeUpCount += locks.hasEarlierWaiter(wokenSessions.get(0)) ? 1 : 0;
      avoidsQueues |= unorderedWakeUpCount > wakeUpCount / WAKE_UPS_PER_TOLERATED_ERROR;
    }
    wokenSessions.forEach(locks::completeRequest);
    wokenSessions.clear();
  }

  /** Training scans all open transactions, so it starts only when predictions are needed. */
  private void trainModel(int session, boolean hasBlocked) {
    if (avoidsDeadlocks || avoidsQueues) {
      locks.recordOutcome(session, hasBlocked);
    }
  }

  private @Nullable Release chooseWithoutQueueing() {
    for (int index = 0; index < heldReleases.size(); index++) {
      if (!joinsQueue(heldReleases.get(index))) {
        return heldReleases.remove(index);
      }
    }
    Release release = source.chooseRelease();
    while (release != null && joinsQueue(release)) {
      heldReleases.add(release);
      release = source.chooseRelease();
    }
    // A held session may own the lock that the queue's holder needs, so it cannot be held forever.
    return release != null || heldReleases.isEmpty() ? release : heldReleases.remove(0);
  }

  private boolean joinsQueue(Release release) {
    return release.isRequest()
        && !release.raced()
        && release.request().verb().isOperation()
        && locks.joinsQueue(release.session(), release.request());
  }

  private Release admitRelease(Release release) {
    int session = release.session();
    Request request = release.request();
    boolean isOperation = request.verb().isOperation();
    if (isOperation
        && avoidsDeadlocks
        && locks.closesCycle(session, request)
        && !allowsDeadlock()) {
      rolledBackSessions.add(session);
      return admitRelease(new Release(session, Request.ROLLBACK, release.raced()));
    }

    if (isOperation) {
      locks.addPendingRequest(session, request);
    }
    return release;
  }

  private boolean allowsDeadlock() {
    return ++predictedDeadlockCount >= FIRST_ALLOWED_DEADLOCK
        && Integer.bitCount(predictedDeadlockCount) == 1;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    boolean isImmediate = session == awaitedSession;
    if (isImmediate) {
      awaitedSession = 0;
    }
    if (isTracking && !Reply.isYield(reply)) {
      updateLocks(session, reply, isImmediate);
    }
    boolean isReplaced =
        avoidsDeadlocks && !Reply.isYield(reply) && rolledBackSessions.remove(session);
    source.acceptReply(session, isReplaced && reply.equals(Reply.OK) ? AVOIDED_DEADLOCK : reply);
  }

  private void updateLocks(int session, Reply reply, boolean isImmediate) {
    if (reply instanceof Reply.Failure || !locks.hasPendingRequest(session)) {
      locks.endTransaction(session);
    } else if (isImmediate) {
      trainModel(session, false);
      locks.completeRequest(session);
    } else {
      wokenSessions.add(session);
    }
  }
}
