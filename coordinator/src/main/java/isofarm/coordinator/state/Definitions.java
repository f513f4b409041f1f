package isofarm.coordinator.state;

import static isofarm.api.campaign.CampaignDefinition.BASELINE_SUFFIX;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.campaign.Submission;
import isofarm.api.work.Task;
import isofarm.config.TargetSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the builds that workers can start: that of each campaign, and its baseline. */
final class Definitions {
  private Definitions() {}

  static CampaignDefinition getDefinition(FarmState state, String reference) {
    CampaignRecord campaign =
        state.getCampaign(reference.replaceFirst("^(c\\d+)" + BASELINE_SUFFIX + "(?=\\.|$)", "$1"));
    String id = QualifiedIds.removeUids(reference);
    Submission submission = campaign.header.submission();
    TargetSpec baseline = submission.campaign().baseline();
    String dataDigests = state.dataDigests.getOrDefault(campaign.getId(), "");
    return baseline != null && id.equals(campaign.baselineId)
        ? new CampaignDefinition(
            id,
            campaign.computeUid(),
            submission.campaign().withTarget(baseline).withBaseline(null),
            submission.baselineBundleHash(),
            null,
            List.of(),
            campaign.header.submittedAt(),
            dataDigests)
        : describeCampaign(campaign, dataDigests);
  }

  /** Returns the definition without its data digests, which only a worker needs. */
  static CampaignDefinition describeCampaign(CampaignRecord campaign) {
    return describeCampaign(campaign, "");
  }

  private static CampaignDefinition describeCampaign(CampaignRecord campaign, String dataDigests) {
    return new CampaignDefinition(
        campaign.getId(),
        campaign.computeUid(),
        campaign.getCampaign(),
        campaign.findBundleHash(),
        campaign.baselineId,
        List.copyOf(campaign.waivedIds),
        campaign.header.submittedAt(),
        dataDigests);
  }

  /** Returns by id the qualified ids of the definitions that {@code task} can need. */
  static Map<String, String> listQualifiedIds(FarmState state, Task task) {
    Set<String> ids =
        streamDefinitionIds(state.getCampaign(task.campaignId()))
            .collect(Collectors.toCollection(HashSet::new));
    if (task instanceof Task.Retest retest) {
      Optional.ofNullable(retest.controlCampaignId()).ifPresent(ids::add);
    } else if (task instanceof Task.Compare compare) {
      ids.add(compare.definitionId());
    } else if (task instanceof Task.Match match) {
      ids.add(match.definitionId());
    }
    return ids.stream()
        .collect(Collectors.toMap(id -> id, id -> getDefinition(state, id).formatQualifiedId()));
  }

  /** Returns the bundles of {@code campaign} , of its baseline and of its waived builds. */
  static List<String> listBundleHashes(FarmState state, CampaignRecord campaign) {
    return streamDefinitionIds(campaign)
        .map(id -> getDefinition(state, id).bundleHash())
        .filter(Objects::nonNull)
        .toList();
  }

  private static Stream<String> streamDefinitionIds(CampaignRecord campaign) {
    return Stream.concat(
            Stream.of(campaign.getId(), campaign.baselineId), campaign.waivedIds.stream())
        .filter(Objects::nonNull);
  }
}
