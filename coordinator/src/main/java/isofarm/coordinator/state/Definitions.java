package isofarm.coordinator.state;

import static isofarm.api.campaign.CampaignDefinition.BASELINE_SUFFIX;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Submission;
import isofarm.config.TargetSpec;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes the builds that workers can start: that of each campaign, and its baseline. */
final class Definitions {
  private Definitions() {}

  static CampaignDefinition getDefinition(FarmState state, String id) {
    CampaignRecord campaign =
        state.getCampaign(id.replaceFirst("^(c\\d+)" + BASELINE_SUFFIX + "$", "$1"));
    Submission submission = campaign.header.submission();
    TargetSpec baseline = submission.campaign().baseline();
    return baseline != null && id.equals(campaign.baselineId)
        ? new CampaignDefinition(
            id,
            submission.campaign().withTarget(baseline).withBaseline(null),
            submission.baselineBundleHash(),
            null)
        : new CampaignDefinition(
            campaign.getId(), submission.campaign(), submission.bundleHash(), campaign.baselineId);
  }

  /**
   * Returns the id of the campaign that {@link BaselinePolicy} chooses, if its bundle is retained.
   */
  static Optional<String> findPreviousBuild(FarmState state, String campaignName) {
    return BaselinePolicy.chooseBaseline(state, campaignName)
        .filter(
            previous -> {
              String bundleHash = previous.header.submission().bundleHash();
              return bundleHash != null && state.bundles.containsKey(bundleHash);
            })
        .map(CampaignRecord::getId);
  }

  /** Returns the bundles of {@code campaign} and of its baseline. */
  static List<String> listBundleHashes(FarmState state, CampaignRecord campaign) {
    return Stream.of(campaign.getId(), campaign.baselineId)
        .filter(Objects::nonNull)
        .map(id -> getDefinition(state, id).bundleHash())
        .filter(Objects::nonNull)
        .toList();
  }
}
