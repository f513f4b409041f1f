package isofarm.execution.doctor;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.shim.Feature;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.TargetFailureException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a set-up in which a correct database would seem to have bugs. Any other misbehavior is
 * left to the campaign, which reports it with a case.
 */
public final class Preflight {
  /**
   * A BEGIN that fails half of the time is taken for an unsupported level once in a million checks.
   */
  private static final int BEGIN_ATTEMPT_COUNT = 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(Preflight.class);

  private Preflight() {}

  /**
   * Checks a fresh instance of {@code pool} and discards it. The caller must hold no instance.
   *
   * @return the campaign for runs, without extra sessions if the target cannot serve them
   * @throws InvalidInputException with the cause, if the target does not suit {@code campaign}
   */
  public static Campaign checkTarget(InstancePool pool, Campaign campaign)
      throws InterruptedException {
    Instance instance = pool.acquireFreshInstance();
    try {
      return checkInstance(instance, campaign);
    } finally {
      pool.discardInstance(instance);
    }
  }

  /**
   * Checks like {@link #checkTarget}. The caller closes {@code instance}, which has keys
   * afterwards.
   */
  public static Campaign checkInstance(Instance instance, Campaign campaign)
      throws InterruptedException {
    ScriptClient client = new ScriptClient(instance, campaign.isolation());
    try {
      checkIsolationLevel(client);
      if (campaign.search().clientCommand().isEmpty()) {
        boolean usesScans =
            instance.getInfo().features().contains(Feature.SCAN)
                && !campaign
                    .search()
                    .disabledFeatures()
                    .contains(EnumNames.formatName(Feature.SCAN));
        new KeyComparisonCheck(client, usesScans).checkKeys();
      }
      if (campaign.target().protocol().isSql()) {
        checkConnectionLimit(client, campaign.search().sessions().maximum());
      }
      return campaign.search().clientCommand().isEmpty()
          ? SessionLimitProbe.restrictCampaign(client, campaign)
          : campaign;
    } catch (TargetFailureException e) {
      LOGGER.debug("the target failed during the set-up check", e);
      return campaign;
    }
  }

  private static void checkIsolationLevel(ScriptClient client) throws InterruptedException {
    Request begin = client.createBegin();
    for (int attempt = 1; ; attempt++) {
      Reply reply = client.callStatement(client.openSession(), begin);
      client.finishCheck();
      if (!(reply instanceof Reply.Failure error && error.text().startsWith("ERR"))) {
        return;
      } else if (attempt == BEGIN_ATTEMPT_COUNT) {
        throw new InvalidInputException(
            "the target does not support isolation level %s: it answered BEGIN with -%s"
                .formatted(begin.first(), error.text()));
      }
    }
  }

  private static void checkConnectionLimit(ScriptClient client, int sessionCount)
      throws InterruptedException {
    try {
      for (int count = 0; count < sessionCount; count++) {
        client.getInstance().getDriver().openSession(client.openSession());
      }
    } catch (TargetFailureException e) {
      throw e.getFailure() instanceof TargetFailure.ErrorReply
          ? new InvalidInputException(
              "sessions is %d, but %s; raise max_connections in target.settings"
                  .formatted(sessionCount, e.getMessage()),
              e)
          : e;
    }
  }
}
