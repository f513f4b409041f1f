package isofarm.history.finding;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import java.util.Map;

/**
 * The run that a schedule came from, and the configuration that replays it.
 *
 * @param parameters the stored run parameters, which fix the run together with {@code seed}
 * @param build the target's reply to BUILD
 * @param target with references instead of its {@link Secrets}
 */
public record RunOrigin(
    long seed,
    JsonNode parameters,
    String build,
    TargetSpec target,
    IsolationLevel isolation,
    ConsistencyModel model) {
  public static RunOrigin forCampaign(
      Campaign campaign, long seed, JsonNode parameters, String build) {
    return new RunOrigin(
        seed,
        parameters,
        build,
        Secrets.hideSecrets(campaign.target()),
        campaign.isolation(),
        campaign.model());
  }

  /** Returns the origin of a schedule that was recorded again on {@code newTarget}. */
  public RunOrigin withTarget(TargetSpec newTarget, String newBuild) {
    return new RunOrigin(
        seed, parameters, newBuild, Secrets.hideSecrets(newTarget), isolation, model);
  }

  /** Returns an equal origin, unless an earlier version stored this one with its secrets. */
  public RunOrigin hideSecrets() {
    return withTarget(target, build);
  }

  /** Returns {@code targetLog} without the secrets that {@link #hideSecrets} removes. */
  public String maskLog(String targetLog) {
    return equals(hideSecrets())
        ? targetLog
        : Secrets.createLogMask(target, Map.of()).apply(targetLog);
  }
}
