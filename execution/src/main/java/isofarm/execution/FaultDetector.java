package isofarm.execution;

import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Quiescence while statements overlap a fault, which no wait probe lists. Such a statement waits
 * behind the fault once it has exceeded its usual latency and every process is idle. It is never a
 * hang: when nothing else can be released, it times out with an unknown outcome.
 */
final class FaultDetector implements QuiescenceDetector {
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(2);

  private final Sessions sessions;
  private final StatementSource source;
  private final QuiescenceDetector lockDetector;
  private final IdleWait wait;

  /**
   * An exact replay must wait as its recording did, so its recorded replies may shorten no wait.
   */
  private final boolean isSandboxed;

  FaultDetector(
      RoutingDriver driver,
      Sessions sessions,
      StatementSource source,
      QuiescenceDetector lockDetector) {
    this.sessions = sessions;
    this.source = source;
    this.lockDetector = lockDetector;
    wait = new IdleWait(driver, sessions, MIN_TIMEOUT);
    isSandboxed = driver.getDeployment().getSeed().isPresent();
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    if (hasOverlappingStatement()) {
      awaitIdleTarget(released);
    } else {
      lockDetector.awaitQuiescence(released);
      wait.recordLatency(released);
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
    return sessions.getOutstanding().stream().anyMatch(session -> session.overlapsFault);
  }

  private void awaitIdleTarget(@Nullable Session released) throws InterruptedException {
    sessions.pollReplies(0);
    if (!isSandboxed) {
      wait.awaitDueReplies(source);
    }
    if (released != null) {
      wait.awaitStatement(released);
    }
    // Only an action, or the end of a transaction, wakes other statements.
    if (released == null
        || sessions.getAnswered().stream().anyMatch(session -> !session.isActive())) {
      wait.awaitAllStatements();
    }
    if (isSandboxed) {
      wait.awaitDueReplies(source);
    }
  }

  @Override
  public boolean awaitFaultedStatements() throws InterruptedException {
    if (!hasOverlappingStatement()) {
      return false;
    }
    boolean expectsReply =
        wait.canAnyReply(session -> isSandboxed || source.expectsReply(session.number));
    if (!sessions.pollReplies(expectsReply ? wait.getReplyTimeoutNanos() : 0)) {
      for (Session session : List.copyOf(sessions.getOutstanding())) {
        if (session.overlapsFault) {
          sessions.closeSession(session);
        }
      }
    }
    return true;
  }
}
