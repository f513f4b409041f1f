package isofarm.execution.doctor;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Measures how long a commit takes to become visible, up to {@code statement_timeout}. */
final class SnapshotLag {
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);
  private static final long POLL_MILLIS = 50;

  /** A read that has yet to return {@code expected}. */
  record StaleRead(Request request, Reply expected) {}

  private final Duration statementTimeout;
  private Duration maxLag = Duration.ZERO;

  /** Once a write is lost, the waits are shorter, so that a broken target is diagnosed quickly. */
  private boolean hasLostWrite;

  SnapshotLag(Duration statementTimeout) {
    this.statementTimeout = statementTimeout;
  }

  /** Returns a delay after each commit that covers every measured lag. */
  Duration computeCommitDelay() {
    return Collections.min(
        List.of(statementTimeout, Collections.max(List.of(MIN_DELAY, maxLag.multipliedBy(2)))));
  }

  /** Measures the lag of a new write. */
  void measureLag(ScriptClient client) throws InterruptedException {
    String key = client.createKey("lag");
    try {
      client.commitWrites(ScriptClient.createPut(key, "1"));
    } catch (RuleViolation e) {
      return;
    }
    var unused =
        awaitVisibility(client, new StaleRead(ScriptClient.createGet(key), new Reply.Value("1")));
  }

  /**
   * Repeats {@code read}, and returns whether it sees the latest commit of {@code client} in time.
   */
  boolean awaitVisibility(ScriptClient client, StaleRead read) throws InterruptedException {
    Duration timeout = hasLostWrite ? computeCommitDelay() : statementTimeout;
    while (true) {
      client.closeSessions();
      Duration lag = client.measureCommitAge();
      try {
        client.expectRead(read.request(), read.expected());
        maxLag = Collections.max(List.of(maxLag, lag));
        return true;
      } catch (RuleViolation e) {
        if (lag.compareTo(timeout) >= 0) {
          hasLostWrite = true;
          return false;
        }
      }
      client.getInstance().getClock().sleepMillis(POLL_MILLIS);
    }
  }
}
