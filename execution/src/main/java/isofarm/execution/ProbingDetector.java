package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.Driver;
import isofarm.target.TargetFailureException;
import isofarm.target.WaitGraph;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Exact quiescence through the target's wait probe. The target is quiescent if one probe lists
 * every statement that was outstanding when the probe was sent, with no cycle among them. A reply
 * that arrives meanwhile may have woken a listed waiter, so it calls for another probe. Timing only
 * decides when to probe, never the result.
 */
final class ProbingDetector implements QuiescenceDetector {
  private static final long SLOW_DEADLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long STALE_HOLDER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SHORT_DEADLOCK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long SHORT_UNLISTED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Driver driver;
  private final Sessions sessions;
  private final StatementSource source;
  private final ProbeDelay probeDelay;
  private final long statementTimeoutNanos;
  private final BooleanSupplier isSandboxIdle;

  /** How long a statement that no probe lists must wait to count as blocked; short once one has. */
  private long unlistedWaitNanos;

  /** How long the target has to resolve a deadlock; short once it has failed to do so. */
  private long deadlockTimeoutNanos;

  /** False once the target has kept naming a holder whose transaction had ended. */
  private boolean hasAccurateHolders = true;

  /**
   * {@code isSandboxIdle} returns whether the target is sandboxed and none of its threads can run.
   */
  ProbingDetector(
      Driver driver, Sessions sessions, StatementSource source, BooleanSupplier isSandboxIdle) {
    this.isSandboxIdle = isSandboxIdle;
    this.source = source;
    this.driver = driver;
    this.sessions = sessions;
    probeDelay = new ProbeDelay(driver.getPollResolution().toNanos());
    statementTimeoutNanos = driver.getStatementTimeout().toNanos();
    deadlockTimeoutNanos = statementTimeoutNanos;
    unlistedWaitNanos = statementTimeoutNanos;
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    if (released != null) {
      sessions.pollReplies(0);
      if (released.isOutstanding && awaitReplyOrBlocking(released)) {
        return;
      }
      if (cannotWakeWaiters(released)) {
        return;
      }
    }
    while (!sessions.getOutstanding().isEmpty() && !probeUntilReply()) {
      // Each reply calls for a new probe.
    }
  }

  /** Returns true if the target is quiescent with {@code released} blocked; false at its reply. */
  private boolean awaitReplyOrBlocking(Session released) throws InterruptedException {
    Verb verb = released.request.verb();
    // The target has already waited for a step that its batch left pending.
    long delayNanos = sessions.isLatestReleaseBatched() ? 0 : probeDelay.getDelayNanos(verb);
    if (delayNanos > 0) {
      sessions.pollReplies(delayNanos);
    }
    while (released.isOutstanding) {
      if (probeUntilReply()) {
        probeDelay.recordBlocking(verb);
        return true;
      }
    }
    probeDelay.recordReply(verb, sessions.getNanos() - released.releaseNanos);
    return false;
  }

  /** Starting a transaction releases nothing, so the previous probe still holds. */
  private boolean cannotWakeWaiters(Session released) {
    if (released.request.verb() != Verb.BEGIN
        || sessions.getAnswered().size() != 1
        || !Reply.OK.equals(released.reply)) {
      return false;
    }
    List<Session> outstanding = sessions.getOutstanding();
    return outstanding.isEmpty() || !outstanding.get(outstanding.size() - 1).isRaced;
  }

  /** Returns true at quiescence, or false as soon as a statement has replied. */
  private boolean probeUntilReply() throws InterruptedException {
    long startNanos = sessions.getNanos();
    for (int probeCount = 1; ; probeCount++) {
      long elapsedNanos = sessions.getNanos() - startNanos;
      WaitGraph graph = driver.probeWaits();
      probeDelay.recordProbe(sessions.getNanos() - startNanos - elapsedNanos);
      Session running = findRunningSession(graph);
      Session victim = running == null ? findDeadlockVictim(graph) : null;
      if (running == null && victim == null && !awaitsStaleHolder(graph, elapsedNanos)) {
        return true;
      }
      if (victim != null && driver.resolveDeadlock(victim.number)) {
        awaitVictimReply(victim);
        return false;
      }
      if (victim != null && elapsedNanos > SLOW_DEADLOCK_NANOS) {
        source.acceptSlowDeadlock();
      }
      if (sessions.pollReplies(
          Math.min(probeDelay.getRetryNanos(probeCount), MAX_PROBE_INTERVAL_NANOS))) {
        return false;
      }
      if (running != null && isUnlistedWaiter(running, elapsedNanos)) {
        return true;
      }
      if (running != null
          && elapsedNanos > statementTimeoutNanos
          && elapsedNanos > sessions.computeTimeout().toNanos()) {
        throw TargetFailureException.forTimeout(
            running.request.verb().name(), driver.getStatementTimeout());
      }
      if (victim != null && elapsedNanos > deadlockTimeoutNanos) {
        deadlockTimeoutNanos = Math.min(deadlockTimeoutNanos, SHORT_DEADLOCK_TIMEOUT_NANOS);
        sessions.closeSession(victim);
        return false;
      }
    }
  }

  /**
   * A target's probe can depend on something that the sandbox emulates differently, which must not
   * give a hang. A real hang outlasts the possible holders.
   */
  private boolean isUnlistedWaiter(Session session, long elapsedNanos) {
    boolean isWaiter =
        elapsedNanos > unlistedWaitNanos
            && sessions.hasPossibleHolder(session)
            && isSandboxIdle.getAsBoolean();
    if (isWaiter) {
      unlistedWaitNanos = SHORT_UNLISTED_WAIT_NANOS;
    }
    return isWaiter;
  }

  private @Nullable Session findRunningSession(WaitGraph graph) {
    List<Session> outstanding = sessions.getOutstanding();
    for (int index = outstanding.size() - 1; index >= 0; index--) {
      if (!graph.isWaiting(outstanding.get(index).number)) {
        return outstanding.get(index);
      }
    }
    return null;
  }

  /** Returns the last statement to be released among those on a cycle, or null without a cycle. */
  private @Nullable Session findDeadlockVictim(WaitGraph graph) {
    List<Session> outstanding = sessions.getOutstanding();
    for (int index = outstanding.size() - 1; index > 0; index--) {
      if (graph.isOnCycle(outstanding.get(index).number)) {
        return outstanding.get(index);
      }
    }
    return null;
  }

  /** A closed connection's locks are released asynchronously, so its waiters are about to wake. */
  private boolean awaitsStaleHolder(WaitGraph graph, long elapsedNanos) {
    for (int edgeIndex = 0; hasAccurateHolders && edgeIndex < graph.countEdges(); edgeIndex++) {
      int holder = graph.getHolder(edgeIndex);
      if (holder != WaitGraph.UNKNOWN_SESSION
          && !sessions.getSession(holder).isActive()
          && sessions.getSession(graph.getWaiter(edgeIndex)).isOutstanding) {
        hasAccurateHolders = elapsedNanos < STALE_HOLDER_TIMEOUT_NANOS;
        return hasAccurateHolders;
      }
    }
    return false;
  }

  private void awaitVictimReply(Session victim) throws InterruptedException {
    while (victim.isOutstanding) {
      if (!sessions.pollReplies(sessions.computeTimeout().toNanos())) {
        throw TargetFailureException.forTimeout(
            "a cancelled " + victim.request.verb(), driver.getStatementTimeout());
      }
    }
  }
}
