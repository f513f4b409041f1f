package isofarm.search.audit;

import isofarm.history.step.Action;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Waits at doubling intervals, for {@code statement_timeout} in all, until a write is visible. */
final class VisibilityWait {
  private static final int FIRST_INTERVALS_PER_TIMEOUT = 63;

  /** A case keeps one period, 2 s by default, which each of its fresh replays has to wait. */
  private static final int QUIET_PERIODS_PER_TIMEOUT = 5;

  private final int timeoutMillis;
  private final LongConsumer sleeper;
  private long waitedMillis;

  /** {@code sleeper} waits for a number of milliseconds. It records no step, so no replay waits. */
  VisibilityWait(Duration statementTimeout, LongConsumer sleeper) {
    timeoutMillis = (int) Math.min(Integer.MAX_VALUE, statementTimeout.toMillis());
    this.sleeper = sleeper;
  }

  /** Waits for the next interval. Returns false, at once, if the timeout has already passed. */
  boolean awaitInterval() {
    if (waitedMillis >= timeoutMillis) {
      return false;
    }
    long millis =
        Math.min(
            timeoutMillis - waitedMillis,
            waitedMillis + 1 + timeoutMillis / FIRST_INTERVALS_PER_TIMEOUT);
    sleeper.accept(millis);
    waitedMillis += millis;
    return true;
  }

  /** Starts the timeout again, for a new write. */
  void restartTimeout() {
    waitedMillis = 0;
  }

  /** Returns the quiet period of a proof, which is longer if no later write is visible. */
  Action.Quiesce createQuietPeriod(boolean hasVisibleMarker) {
    return new Action.Quiesce(
        hasVisibleMarker
            ? timeoutMillis / QUIET_PERIODS_PER_TIMEOUT
            : Math.max(timeoutMillis, Action.Quiesce.MAXIMUM_LAG_MILLIS));
  }
}
