package isofarm.execution;

import isofarm.target.routing.RoutingDriver;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Quiescence in a run with preemptions: each step also lasts until the background work that it has
 * started is done. Threads then overlap only where a step says so, and the schedule gives the same
 * result under most seeds.
 */
final class PreemptionDetector implements QuiescenceDetector {
  private static final long MAX_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The wait for a target that has a thread which never sleeps. */
  private static final long MIN_BUSY_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final RoutingDriver driver;
  private final Sessions sessions;
  private final QuiescenceDetector statementDetector;
  private long timeoutNanos = MAX_BUSY_NANOS;

  PreemptionDetector(
      RoutingDriver driver, Sessions sessions, QuiescenceDetector statementDetector) {
    this.driver = driver;
    this.sessions = sessions;
    this.statementDetector = statementDetector;
  }

  @Override
  public void awaitQuiescence(@Nullable Session released) throws InterruptedException {
    statementDetector.awaitQuiescence(released);
    awaitIdleTarget();
  }

  @Override
  public void awaitWakeUps(int stepIndex) throws InterruptedException {
    statementDetector.awaitWakeUps(stepIndex);
    awaitIdleTarget();
  }

  @Override
  public boolean awaitFaultedStatements() throws InterruptedException {
    return statementDetector.awaitFaultedStatements();
  }

  private void awaitIdleTarget() throws InterruptedException {
    if (driver.getDeployment().isIdle()
        || driver.getClock().sleepUntil(driver.getDeployment()::isIdle, timeoutNanos)) {
      timeoutNanos = Math.min(MAX_BUSY_NANOS, 2 * timeoutNanos);
    } else {
      timeoutNanos = Math.max(MIN_BUSY_NANOS, timeoutNanos / 4);
    }
    if (!sessions.getOutstanding().isEmpty()) {
      sessions.pollReplies(0);
    }
  }
}
