package isofarm.execution.doctor;

import isofarm.config.Campaign;
import isofarm.config.ExtraSessions;
import isofarm.config.TargetSpec;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.TargetFailureException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a limit on connections or open transactions, which a run with extra sessions would report
 * as a hang, a crash or an error reply (journal/session-limit-probe.md).
 */
final class SessionLimitProbe {
  /** Allows for closed connections that the target has not yet released. */
  private static final int SPARE_SESSION_COUNT = 8;

  /** This many consecutive errors distinguish a limit from random aborts and disconnects. */
  private static final int ATTEMPT_COUNT = 20;

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLimitProbe.class);

  private SessionLimitProbe() {}

  /**
   * Returns {@code campaign}, without extra sessions if the target cannot serve all of them.
   *
   * @throws TargetFailureException if the target stays unavailable after the sessions are closed
   */
  static Campaign restrictCampaign(ScriptClient client, Campaign campaign)
      throws InterruptedException {
    int extraCount = ExtraSessions.countSessions(campaign);
    TargetSpec target = campaign.target();
    boolean hasKnownLimit =
        target.protocol().isSql() && target.command().isEmpty() && target.settings().isEmpty();
    if (extraCount == 0 || hasKnownLimit) {
      return campaign;
    }
    int requiredCount = campaign.search().sessions().maximum() + extraCount + SPARE_SESSION_COUNT;
    client.finishCheck();
    int openCount = openTransactions(client, requiredCount);
    client.finishCheck();
    if (openCount == requiredCount) {
      return campaign;
    }
    client.getInstance().getDriver().checkHealth();
    LOGGER.info(
        "extra-sessions is disabled: the target opened {} of {} concurrent transactions",
        openCount,
        requiredCount);
    return ExtraSessions.disableSessions(campaign);
  }

  /** Returns how many transactions are open, at most {@code requiredCount}. */
  private static int openTransactions(ScriptClient client, int requiredCount)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int openCount = 0;
    try {
      while (openCount < requiredCount
          && System.nanoTime() - startNanos < TOTAL_TIMEOUT.toNanos()
          && tryOpenTransaction(client, client.createKey("session" + openCount))) {
        openCount++;
      }
    } catch (TargetFailureException e) {
      LOGGER.debug("the target refused session {}", openCount + 1, e);
    }
    return openCount;
  }

  /** Reads {@code key} too, because a target may allocate resources at the first statement. */
  private static boolean tryOpenTransaction(ScriptClient client, String key)
      throws InterruptedException {
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      int session = client.openSession();
      if (tryStatement(client, session, client.createBegin())
          && tryStatement(client, session, ScriptClient.createGet(key))) {
        return true;
      }
      client.closeSession(session);
    }
    return false;
  }

  private static boolean tryStatement(ScriptClient client, int session, Request request)
      throws InterruptedException {
    client.getInstance().getDriver().sendRequest(session, request);
    Reply reply = client.pollReply(session, REPLY_TIMEOUT);
    if (reply == null) {
      throw TargetFailureException.forTimeout(request.verb().name(), REPLY_TIMEOUT);
    }
    return !(reply instanceof Reply.Failure);
  }
}
