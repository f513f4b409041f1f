package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.Driver;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Approximate quiescence for a target without a wait probe: a statement counts as blocked if it has
 * no reply within the {@link AdaptiveTimeout}. A wrong guess changes the interleaving but never the
 * soundness of the history, which records when each reply really arrived.
 */
final class TimeoutDetector implements QuiescenceDetector {
  private static final int MIN_PING_COUNT = 2;

  private final Driver driver;
  private final Sessions sessions;
  private final StatementSource source;
  private final long resolutionNanos;
  private final AdaptiveTimeout timeout;
  private final PingBarrier barrier = new PingBarrier();

  /** In a cluster, PING overtakes every statement that waits for another node. */
  private final boolean isCluster;

  /** The index of the latest step after which a blocked statement could have been woken. */
  private int lastWakingStepIndex = -1;

  private int currentStepIndex = -1;

  /** By session, the operations of its latest transaction. */
  private final Map<Session, AccessSet> operations = new WeakHashMap<>();

  TimeoutDetector(
      Driver driver, Sessions sessions, StatementSource source, AdaptiveTimeout timeout) {
    this.timeout = timeout;
    this.driver = driver;
    this.sessions = sessions;
    this.source = source;
    isCluster =
        driver instanceof RoutingDriver routing && routing.getDeployment().getNodeCount() > 1;
    resolutionNanos = driver.getPollResolution().toNanos();
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    if (released != null) {
      currentStepIndex = released.stepIndex;
      recordRequest(released);
      awaitReleasedStatement(released);
    }
    if (mayHaveWokenWaiters()) {
      awaitWokenStatements();
    }
    for (Session session : sessions.getAnswered()) {
      if (session.stepIndex < currentStepIndex && !session.isRaced) {
        recordLateReply(session);
      }
    }
  }

  @Override
  public void awaitWakeUps(int stepIndex) throws InterruptedException {
    currentStepIndex = stepIndex;
    awaitWokenStatements();
  }

  private void awaitReleasedStatement(Session released) throws InterruptedException {
    Verb verb = released.state.getStatementVerb();
    if (!sessions.hasPossibleHolder(released)) {
      Duration statementTimeout = driver.getStatementTimeout();
      if (!awaitReply(released, statementTimeout.toNanos())
          && !awaitReply(released, sessions.computeTimeout().minus(statementTimeout).toNanos())) {
        throw TargetFailureException.forTimeout(
            released.request.verb().name(), driver.getStatementTimeout());
      }
    } else if (isBlocked(released)) {
      return;
    }
    // A reply that followed another session's may include a lock wait, such as a deadlock's.
    if (sessions.getAnswered().size() == 1 && !(released.reply instanceof Reply.Failure)) {
      timeout.recordLatency(verb, sessions.getNanos() - released.releaseNanos);
    }
  }

  private boolean isBlocked(Session released) throws InterruptedException {
    while (released.isOutstanding && pingUntilReply()) {
      // The reply may be another session's.
    }
    if (!released.isOutstanding || isBarrierTrusted()) {
      return released.isOutstanding;
    }
    if (!awaitReply(released, getTimeoutNanos(released))) {
      // A target that was descheduled answers PING only once it runs again.
      driver.checkHealth();
      if (!awaitReply(released, timeout.getTimeoutNanos(released.state.getStatementVerb()) / 2)) {
        return true;
      }
    }
    barrier.recordMissedReply();
    return false;
  }

  /** Sends the barrier's PINGs, and returns true as soon as any statement has replied. */
  private boolean pingUntilReply() throws InterruptedException {

    int pingLimit = isCluster ? 0 : barrier.getPingCount();
    for (int pingCount = 0; pingLimit > 0 && pingCount <= pingLimit; pingCount++) {
      if (sessions.pollReplies(0)) {
        barrier.recordReply(pingCount);
        return true;
      } else if (pingCount == pingLimit) {
        break;
      }
      driver.checkHealth();
    }
    return false;
  }

  private boolean isBarrierTrusted() {
    return !isCluster
        && barrier.isTrusted()
        && sessions.getOutstanding().stream()
            .noneMatch(session -> source.isReplyDue(session.number));
  }

  private boolean awaitReply(Session session, long timeoutNanos) throws InterruptedException {
    long deadlineNanos = sessions.getNanos() + timeoutNanos;
    long remainingNanos = timeoutNanos;
    while (session.isOutstanding && awaitAnyReply(remainingNanos)) {
      remainingNanos = deadlineNanos - sessions.getNanos();
    }
    return !session.isOutstanding;
  }

  /** A wait that is too short to sleep is spent on PINGs, during which the target gets the core. */
  private boolean awaitAnyReply(long timeoutNanos) throws InterruptedException {
    if (timeoutNanos >= resolutionNanos) {
      return sessions.pollReplies(timeoutNanos);
    }
    long deadlineNanos = sessions.getNanos() + timeoutNanos;
    for (int pingCount = 0; !sessions.pollReplies(0); pingCount++) {
      if (pingCount >= MIN_PING_COUNT && sessions.getNanos() - deadlineNanos >= 0) {
        return false;
      }
      driver.checkHealth();
    }
    return true;
  }

  private void awaitWokenStatements() throws InterruptedException {
    lastWakingStepIndex = currentStepIndex;
    boolean hasReply = true;
    while (hasReply && !sessions.getOutstanding().isEmpty()) {
      if (pingUntilReply()) {
        continue;
      } else if (isBarrierTrusted()) {
        return;
      }
      long timeoutNanos = 0;
      for (Session session : sessions.getOutstanding()) {
        timeoutNanos = Math.max(timeoutNanos, getTimeoutNanos(session));
      }
      hasReply = awaitAnyReply(timeoutNanos);
      if (hasReply) {
        barrier.recordMissedReply();
      }
    }
  }

  /** Locks are released when a transaction ends, and latches when a paused statement moves on. */
  private boolean mayHaveWokenWaiters() {
    for (Session session : sessions.getAnswered()) {
      if (!session.isActive() || session.request.verb() == Verb.RESUME) {
        return true;
      }
    }
    for (Session session : sessions.getOutstanding()) {
      if (session.stepIndex < currentStepIndex && source.isReplyDue(session.number)) {
        return true;
      }
    }
    return false;
  }

  private long getTimeoutNanos(Session session) {
    Verb verb = session.state.getStatementVerb();
    return source.isReplyDue(session.number)
        ? Math.min(timeout.getDueReplyTimeoutNanos(verb), driver.getStatementTimeout().toNanos())
        : timeout.getTimeoutNanos(verb);
  }

  private void recordRequest(Session session) {
    if (session.request.verb() == Verb.BEGIN) {
      operations.remove(session);
    } else if (session.request.verb().isOperation()) {
      operations
          .computeIfAbsent(session, unused -> new AccessSet(session.number))
          .addRequest(session.request);
    }
  }

  /** Returns whether an idle open transaction has run an operation that conflicts. */
  private boolean hasOpenConflict(Session waiter) {
    int compatibleModes = AccessSet.getMode(waiter.request) & AccessSet.READ;
    return waiter.request.verb().isOperation()
        && operations.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey() != waiter
                        && entry.getKey().isActive()
                        && !entry.getKey().isOutstanding)
            .anyMatch(
                entry -> (entry.getValue().findModes(waiter.request) & ~compatibleModes) != 0);
  }

  private void recordLateReply(Session session) {
    if (lastWakingStepIndex == currentStepIndex) {
      timeout.recordBlockedStatement();
      barrier.recordBlockedStatement();
    } else if (hasOpenConflict(session)) {
      return; // A target that releases locks early would keep the timeout at its maximum.
    } else if (session.stepIndex <= lastWakingStepIndex && session.reply instanceof Reply.Failure) {
      return; // A lock timeout or a deadlock detector has ended the wait.
    } else if (!isCluster && barrier.isTrusted()) {
      barrier.recordMissedReply();
    } else if (session.stepIndex > lastWakingStepIndex) {
      timeout.recordSlowStatement();
    } else {
      timeout.recordLateWakeUp();
    }
  }
}
