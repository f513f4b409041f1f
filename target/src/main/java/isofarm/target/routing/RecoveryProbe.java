package isofarm.target.routing;

import isofarm.config.IsolationLevel;
import isofarm.config.Limit;
import isofarm.config.TargetSpec;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a transaction that is no part of the history until it commits. On a single node it only
 * reads, so that the schedule's own write is the first after a restart. In a cluster it writes,
 * since a node without a quorum may still serve reads. It follows a node's {@linkplain Redirects
 * refusal}, as a session does.
 */
final class RecoveryProbe {
  static final String KEY_PREFIX = "~probe:";

  /** Eight hashed keys reach a given one of three shards with probability 0.96. */
  private static final int WRITTEN_KEY_COUNT = 8;

  /** A request whose message a fault dropped waits for the target's timeout; a new one need not. */
  private static final long FIRST_STATEMENT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final List<IsolationLevel> LEVELS =
      List.of(
          IsolationLevel.SERIALIZABLE,
          IsolationLevel.SNAPSHOT_ISOLATION,
          IsolationLevel.REPEATABLE_READ,
          IsolationLevel.READ_COMMITTED);

  /** The negative number of the latest attempt. */
  private int session;

  private int levelIndex;
  private boolean isLevelAccepted;
  private String latestError = "";
  private int latestNode;

  boolean awaitCommit(
      RoutingDriver driver, int node, List<Request> operations, Request end, long deadlineNanos)
      throws InterruptedException {
    long startNanos = driver.getClock().getNanos();
    long timeoutNanos = FIRST_STATEMENT_TIMEOUT_NANOS;
    int keyNumber = -session;
    int nextNode = Redirects.NO_NODE;
    latestError = "";
    while (true) {
      driver.connectSession(--session, nextNode == Redirects.NO_NODE ? node : nextNode);
      Reply reply =
          runTransaction(
              driver,
              operations.isEmpty() ? listOwnOperations(driver, keyNumber) : operations,
              end,
              timeoutNanos,
              deadlineNanos);
      latestNode = driver.getNode(session);
      nextNode = driver.getNextNode(session);
      driver.closeSession(session);
      if (Reply.OK.equals(reply)) {
        return true;
      }
      driver.getDeployment().checkProcesses();
      if (driver.getClock().getNanos() - deadlineNanos >= 0) {
        return false;
      }
      if (reply == null) {
        timeoutNanos *= 2;
      }
      if (reply == null || !Reply.isAborted(reply)) {
        // The attempt may have left locks. After an abort, new keys could avoid an unavailable
        // shard.
        keyNumber = -session;
      }
      long delayNanos =
          Math.max((driver.getClock().getNanos() - startNanos) / 8, MIN_RETRY_DELAY_NANOS);
      driver.getClock().sleepNanos(Math.min(delayNanos, FIRST_STATEMENT_TIMEOUT_NANOS));
    }
  }

  private static List<Request> listOwnOperations(RoutingDriver driver, int keyNumber) {
    String keyPrefix = KEY_PREFIX + keyNumber + ":";
    TargetSpec spec = driver.getDeployment().getSpec();
    long writeCount = spec.nodes() == 1 ? 0 : countAllowedWrites(spec.limits(), keyPrefix + 0);
    List<Request> operations = new ArrayList<>();
    if (writeCount < spec.limits().getOrDefault(Limit.TRANSACTION_OPERATIONS, Long.MAX_VALUE)) {
      operations.add(new Request(Verb.GET, keyPrefix + 0, ""));
    }
    for (int index = 0; index < writeCount; index++) {
      operations.add(new Request(Verb.PUT, keyPrefix + index, "1"));
    }
    return operations;
  }

  /**
   * Returns how many writes of a one-byte value, to keys as long as {@code key}, fit {@code
   * limits}.
   */
  private static long countAllowedWrites(Map<Limit, Long> limits, String key) {
    int bytesPerWrite =
        KeyPrefix.forReset(KeyPrefix.MAX_RESET_COUNT).text().length() + key.length() + 1;
    return Math.max(
        1,
        Collections.min(
            List.of(
                (long) WRITTEN_KEY_COUNT,
                limits.getOrDefault(Limit.TRANSACTION_WRITES, Long.MAX_VALUE),
                limits.getOrDefault(Limit.TRANSACTION_OPERATIONS, Long.MAX_VALUE) - 1,
                limits.getOrDefault(Limit.TRANSACTION_BYTES, Long.MAX_VALUE) / bytesPerWrite)));
  }

  /** Returns OK, or the first error, or null if a statement timed out. */
  private @Nullable Reply runTransaction(
      RoutingDriver driver,
      List<Request> operations,
      Request end,
      long timeoutNanos,
      long deadlineNanos)
      throws InterruptedException {
    List<Request> requests = new ArrayList<>();
    requests.add(new Request(Verb.BEGIN, LEVELS.get(levelIndex).toString(), ""));
    requests.addAll(operations);
    requests.add(end);
    for (Request request : requests) {
      Reply reply =
          driver.callStatement(
              session,
              request,
              Math.min(timeoutNanos, deadlineNanos - driver.getClock().getNanos()));
      if (reply == null) {
        // The deadline leaves the last attempt too little time to outdate an earlier error.
        if (latestError.isEmpty() || driver.getClock().getNanos() - deadlineNanos < 0) {
          latestError = request.verb() + " had no reply";
        }
        return null;
      } else if (reply instanceof Reply.Failure error) {
        latestError = request.verb() + " returned -" + error.text();
        levelIndex =
            isLevelAccepted || Reply.isAborted(error)
                ? levelIndex
                : (levelIndex + 1) % LEVELS.size();
        return reply;
      }
      isLevelAccepted = true;
    }
    return Reply.OK;
  }

  int getLatestNode() {
    return latestNode;
  }

  String getLatestError() {
    return latestError;
  }

  /** Hides the probe's keys from a scan, since no step of the history wrote them. */
  static Reply removeProbeRows(Reply reply) {
    if (!(reply instanceof Reply.Rows rows)
        || rows.keysAndValues().stream().noneMatch(text -> text.startsWith(KEY_PREFIX))) {
      return reply;
    }
    List<String> remaining = new ArrayList<>(rows.keysAndValues());
    for (int index = remaining.size() / 2 * 2 - 2; index >= 0; index -= 2) {
      if (remaining.get(index).startsWith(KEY_PREFIX)) {
        remaining.subList(index, index + 2).clear();
      }
    }
    return new Reply.Rows(remaining);
  }
}
