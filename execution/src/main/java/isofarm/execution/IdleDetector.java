package isofarm.execution;

import isofarm.history.step.Verb;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Quiescence in the sandbox, for a target without a wait probe: a statement is blocked if it has no
 * reply after a virtual timeout and no thread can run. The host's speed has no effect on that.
 */
final class IdleDetector implements QuiescenceDetector {
  /**
   * Above the short sleeps of a statement, such as that of a group commit
   * (journal/sandbox-adapter.md).
   */
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(5);

  private final RoutingDriver driver;
  private final Sessions sessions;
  private final StatementSource source;
  private final IdleWait wait;
  private final BooleanSupplier hasSuspendedThread;

  IdleDetector(
      RoutingDriver driver,
      Sessions sessions,
      StatementSource source,
      BooleanSupplier hasSuspendedThread) {
    this.hasSuspendedThread = hasSuspendedThread;
    this.driver = driver;
    this.sessions = sessions;
    this.source = source;
    wait = new IdleWait(driver, sessions, MIN_TIMEOUT);
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    if (released != null) {
      if (sessions.hasPossibleHolder(released) || !awaitReplyOrSuspension(released)) {
        wait.awaitStatement(released);
      }
      // A reply that followed another session's may include a lock wait, such as a deadlock's.
      wait.recordLatency(sessions.getAnswered().size() == 1 ? released : null);
    }
    // Locks are released when a transaction ends, and latches when a paused statement moves on.
    if (released == null
        || sessions.getAnswered().stream()
            .anyMatch(session -> !session.isActive() || session.request.verb() == Verb.RESUME)) {
      wait.awaitAllStatements();
    }
    // This comes last, so that it does nothing in an exact replay.
    wait.awaitDueReplies(source);
  }

  /** Returns false if a thread is suspended, which may be what {@code released} waits for. */
  private boolean awaitReplyOrSuspension(Session released) throws InterruptedException {
    long deadlineNanos = sessions.getNanos() + sessions.computeTimeout().toNanos();
    while (!hasSuspendedThread.getAsBoolean()) {
      long remainingNanos = deadlineNanos - sessions.getNanos();
      if (remainingNanos <= 0) {
        throw TargetFailureException.forTimeout(
            released.request.verb().name(), driver.getStatementTimeout());
      } else if (wait.awaitReplies(
          released::equals, Math.min(remainingNanos, MIN_TIMEOUT.toNanos()))) {
        return true;
      }
    }
    return false;
  }
}
