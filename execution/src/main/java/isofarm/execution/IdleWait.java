package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.NodeState;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Waits until statements have replied, or have exceeded their usual latency on an idle target. */
final class IdleWait {
  /** Bounds the wait for a target that retries without sleeping. */
  private static final long MAX_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int LATENCY_FACTOR = 3;
  private static final int AVERAGE_DIVISOR = 8;

  private final RoutingDriver driver;
  private final Sessions sessions;
  private final long minTimeoutNanos;
  private final long[] averageNanosByVerb = new long[Verb.values().length];

  IdleWait(RoutingDriver driver, Sessions sessions, Duration minTimeout) {
    this.driver = driver;
    this.sessions = sessions;
    minTimeoutNanos = minTimeout.toNanos();
  }

  /** Returns a quarter of {@code statement_timeout}: every diverging replay may wait this long. */
  long getReplyTimeoutNanos() {
    return driver.getStatementTimeout().toNanos() / 4;
  }

  /** Records the latency of {@code released}, if it has just succeeded. */
  void recordLatency(@Nullable Session released) {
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

  void awaitStatement(Session released) throws InterruptedException {
    awaitRepliesOrIdleTarget(
        released::equals, LATENCY_FACTOR * averageNanosByVerb[released.request.verb().ordinal()]);
  }

  void awaitAllStatements() throws InterruptedException {
    awaitRepliesOrIdleTarget(session -> true, 0);
  }

  private void awaitRepliesOrIdleTarget(Predicate<Session> filter, long usualNanos)
      throws InterruptedException {
    long timeoutNanos = Math.min(Math.max(usualNanos, minTimeoutNanos), getReplyTimeoutNanos());
    long deadlineNanos = sessions.getNanos() + timeoutNanos + MAX_BUSY_NANOS;
    // A native check for idleness reads the state of every thread, so the checks become rarer.
    long intervalNanos = minTimeoutNanos;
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
  boolean awaitReplies(Predicate<Session> filter, long timeoutNanos) throws InterruptedException {
    long deadlineNanos = sessions.getNanos() + timeoutNanos;
    while (canAnyReply(filter)) {
      if (!sessions.pollReplies(Math.max(0, deadlineNanos - sessions.getNanos()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Waits for the replies that {@code source} expects now. In the sandbox each reply restarts the
   * timeout, so that a sleep of the reported length ends at the same time as this wait.
   */
  void awaitDueReplies(StatementSource source) throws InterruptedException {
    Predicate<Session> isDue = session -> source.isReplyDue(session.number);
    if (driver.getDeployment().getSeed().isEmpty()) {
      var unused = awaitReplies(isDue, getReplyTimeoutNanos());
      return;
    }
    int timeoutMillis = (int) TimeUnit.NANOSECONDS.toMillis(getReplyTimeoutNanos());
    while (canAnyReply(isDue)) {
      if (!sessions.pollReplies(TimeUnit.MILLISECONDS.toNanos(timeoutMillis))) {
        source.acceptOverdueReply(timeoutMillis);
        return;
      }
    }
  }

  /** Returns whether an outstanding statement passes {@code filter} and is not on a paused node. */
  boolean canAnyReply(Predicate<Session> filter) {
    for (Session session : sessions.getOutstanding()) {
      if (filter.test(session)
          && driver.getDeployment().getNodeState(driver.getNode(session.number))
              != NodeState.PAUSED) {
        return true;
      }
    }
    return false;
  }
}
