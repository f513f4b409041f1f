package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.NodeState;
import isofarm.target.routing.RoutingDriver;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Quiescence while statements overlap a fault, which no wait probe lists. Such a statement waits
 * behind the fault once it has exceeded its usual latency and every process is idle. It is never a
 * hang: when nothing else can be released, it times out with an unknown outcome.
 */
final class FaultDetector implements QuiescenceDetector {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Bounds the wait for a target that retries without sleeping. */
  private static final long MAX_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int LATENCY_FACTOR = 3;
  private static final int AVERAGE_DIVISOR = 8;

  private final RoutingDriver driver;
  private final Sessions sessions;
  private final StatementSource source;
  private final QuiescenceDetector lockDetector;
  private final long[] averageNanosByVerb = new long[Verb.values().length];

  /** A quarter of {@code statement_timeout}: every diverging replay may have to wait this long. */
  private final long replyTimeoutNanos;

  FaultDetector(
      RoutingDriver driver,
      Sessions sessions,
      StatementSource source,
      QuiescenceDetector lockDetector) {
    this.driver = driver;
    this.sessions = sessions;
    this.source = source;
    this.lockDetector = lockDetector;
    replyTimeoutNanos = driver.getStatementTimeout().toNanos() / 4;
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    if (hasOverlappingStatement()) {
      awaitIdleTarget(released);
      return;
    }
    lockDetector.awaitQuiescence(released);
    if (released != null && released.reply != null && !(released.reply instanceof Reply.Failure)) {
      int verbIndex = released.request.verb().ordinal();
      long latencyNanos = sessions.getNanos() - released.releaseNanos;
      long averageNanos = averageNanosByVerb[verbIndex];
      averageNanosByVerb[verbIndex] =
          averageNanos == 0
              ? latencyNanos
              : averageNanos + (latencyNanos - averageNanos) / AVERAGE_DIVISOR;
    }
  }

  @Override
  public void awaitWakeUps(int stepIndex) throws InterruptedException {
    if (hasOverlappingStatement()) {
      awaitIdleTarget(null);
    } else {
      lockDetector.awaitWakeUps(stepIndex);
    }
  }

  private boolean hasOverlappingStatement() {
    return hasOutstanding(session -> session.overlapsFault);
  }

  private boolean hasOutstanding(Predicate<Session> filter) {
    return sessions.getOutstanding().stream().anyMatch(filter);
  }

  private boolean canReply(Session session) {
    return driver.getDeployment().getNodeState(driver.getNode(session.number)) != NodeState.PAUSED;
  }

  private void awaitIdleTarget(@Nullable Session released) throws InterruptedException {
    sessions.pollReplies(0);
    awaitReplies(session -> source.isReplyDue(session.number), replyTimeoutNanos);
    if (released != null) {
      awaitRepliesOrIdleTarget(
          released::equals, LATENCY_FACTOR * averageNanosByVerb[released.request.verb().ordinal()]);
    }
    // Only an action, or the end of a transaction, wakes other statements.
    if (released == null
        || sessions.getAnswered().stream().anyMatch(session -> !session.isActive())) {
      awaitRepliesOrIdleTarget(session -> true, 0);
    }
  }

  private void awaitRepliesOrIdleTarget(Predicate<Session> filter, long minTimeoutNanos)
      throws InterruptedException {
    long timeoutNanos = Math.min(Math.max(minTimeoutNanos, MIN_TIMEOUT_NANOS), replyTimeoutNanos);
    long deadlineNanos = sessions.getNanos() + timeoutNanos + MAX_BUSY_NANOS;
    // A check for idleness reads the state of every thread, so the checks become rarer.
    long intervalNanos = MIN_TIMEOUT_NANOS;
    while (!awaitReplies(filter, timeoutNanos)
        && sessions.getNanos() - deadlineNanos < 0
        && !driver.getDeployment().isIdle()) {
      intervalNanos *= 2;
      timeoutNanos = intervalNanos;
    }
    sessions.pollReplies(0);
  }

  /**
   * Returns whether each statement that passes {@code filter} has replied or is on a paused node.
   */
  private boolean awaitReplies(Predicate<Session> filter, long timeoutNanos)
      throws InterruptedException {
    long deadlineNanos = sessions.getNanos() + timeoutNanos;
    while (hasOutstanding(filter.and(this::canReply))) {
      if (!sessions.pollReplies(Math.max(0, deadlineNanos - sessions.getNanos()))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean awaitFaultedStatements() throws InterruptedException {
    if (!hasOverlappingStatement()) {
      return false;
    }
    boolean expectsReply =
        hasOutstanding(session -> canReply(session) && source.expectsReply(session.number));
    if (!sessions.pollReplies(expectsReply ? replyTimeoutNanos : 0)) {
      for (Session session : List.copyOf(sessions.getOutstanding())) {
        if (session.overlapsFault) {
          sessions.closeSession(session);
        }
      }
    }
    return true;
  }
}
