package isofarm.execution.doctor;

import isofarm.config.Campaign;
import isofarm.config.ExtraSessions;
import isofarm.config.Limit;
import isofarm.config.SessionRange;
import isofarm.config.TargetSpec;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.ErrorTexts;
import isofarm.target.TargetFailureException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Detects a limit on connections or open transactions, which a run would report as a hang, a crash
 * or an error reply (journal/session-limit-probe.md).
 */
final class SessionLimitProbe {
  /** Allows for closed connections that the target has not yet released. */
  private static final int SPARE_SESSION_COUNT = 8;

  /** This many consecutive errors distinguish a limit from random aborts and disconnects. */
  private static final int ATTEMPT_COUNT = 20;

  private static final int MIN_SESSION_COUNT = 2;
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLimitProbe.class);

  /**
   * The result of one round.
   *
   * @param isUnexplained whether neither the target's error nor its slowness has ended the round
   */
  private record Capacity(int openCount, boolean isLimit, boolean isUnexplained) {}

  private final ScriptClient client;
  private String latestError = "";

  SessionLimitProbe(ScriptClient client) {
    this.client = client;
  }

  /**
   * Returns {@code campaign}, with no more sessions than the target can serve.
   *
   * @throws TargetFailureException if the target stays unavailable after the sessions are closed
   */
  Campaign restrictCampaign(Campaign campaign) throws InterruptedException {
    TargetSpec target = campaign.target();
    int sessionCount = campaign.search().sessions().maximum();
    int requiredCount = sessionCount + ExtraSessions.countSessions(campaign) + SPARE_SESSION_COUNT;
    // One connection is the control connection.
    long declaredCount =
        Math.min(
            target.limits().getOrDefault(Limit.CONNECTIONS, Long.MAX_VALUE) - 1,
            target.limits().getOrDefault(Limit.OPEN_TRANSACTIONS, Long.MAX_VALUE));
    if (declaredCount < requiredCount) {
      return ExtraSessions.limitSessions(
          campaign, countUsableSessions(target, (int) declaredCount));
    } else if (target.protocol().isSql()
        && target.settings().isEmpty()
        && sessionCount <= SessionRange.DEFAULT.maximum()) {
      return campaign; // ExtraSessions allows for the servers' defaults.
    }
    client.finishCheck();
    Capacity capacity = measureCapacity(requiredCount);
    // One stall looks like a limit, but does not recur at the same transaction.
    while (capacity.openCount < requiredCount && capacity.isUnexplained) {
      Capacity repeated = measureCapacity(requiredCount);
      if (repeated.openCount <= capacity.openCount) {
        break;
      }
      capacity = repeated;
    }
    int openCount = capacity.openCount;
    if (openCount == requiredCount) {
      return campaign;
    }
    Campaign restricted =
        ExtraSessions.limitSessions(
            campaign, capacity.isLimit ? countUsableSessions(target, openCount) : sessionCount);
    int restrictedCount = restricted.search().sessions().maximum();
    LOGGER
        .atLevel(restrictedCount < sessionCount ? Level.WARN : Level.INFO)
        .log(
            "runs use at most {} sessions: the target opened {} of {} concurrent transactions",
            restrictedCount,
            openCount,
            requiredCount);
    return restricted;
  }

  private Capacity measureCapacity(int requiredCount) throws InterruptedException {
    long endNanos = client.getInstance().getClock().getNanos() + TOTAL_TIMEOUT.toNanos();
    int openCount = openTransactions(requiredCount, endNanos);
    boolean namesLimit = ErrorTexts.namesLimit(latestError);
    boolean hasTimeLeft = client.getInstance().getClock().getNanos() - endNanos < 0;
    // A lock wait or another error also stops the probe. Runs must still meet those.
    boolean isLimit =
        openCount < requiredCount
            && openCount >= MIN_SESSION_COUNT
            && (namesLimit || !tryStatements(List.of(Request.ROLLBACK)));
    client.finishCheck();
    client.getInstance().getDriver().checkHealth();
    return new Capacity(openCount, isLimit, !namesLimit && (isLimit || hasTimeLeft));
  }

  /**
   * Fault rounds and recovery probes open sessions of their own, for which half of them is left.
   */
  private static int countUsableSessions(TargetSpec target, int capacity) {
    int spareCount =
        target.nodes() > 1 || !target.faults().isEmpty()
            ? capacity / 2
            : Math.min(SPARE_SESSION_COUNT, (capacity + 3) / 4);
    return Math.max(MIN_SESSION_COUNT, capacity - spareCount);
  }

  /** Each reads a key too, because a target may allocate resources at the first statement. */
  private int openTransactions(int requiredCount, long endNanos) throws InterruptedException {
    int openCount = 0;
    while (openCount < requiredCount
        && client.getInstance().getClock().getNanos() - endNanos < 0
        && tryStatements(
            List.of(
                client.createBegin(),
                ScriptClient.createGet(client.createKey("session" + openCount))))) {
      openCount++;
    }
    return openCount;
  }

  /** Returns whether {@code requests} succeed on a new session, which then stays open. */
  private boolean tryStatements(List<Request> requests) throws InterruptedException {
    try {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        int session = client.openSession();
        if (callStatements(session, requests)) {
          return true;
        }
        client.closeSession(session);
      }
    } catch (TargetFailureException e) {
      LOGGER.debug("the target refused a session", e);
    }
    return false;
  }

  private boolean callStatements(int session, List<Request> requests) throws InterruptedException {
    latestError = "";
    for (Request request : requests) {
      client.sendRequest(session, request);
      Reply reply = client.pollReply(session, REPLY_TIMEOUT);
      if (reply == null) {
        throw TargetFailureException.forTimeout(request.verb().name(), REPLY_TIMEOUT);
      } else if (reply instanceof Reply.Failure error) {
        latestError = error.text();
        return false;
      }
    }
    return true;
  }
}
