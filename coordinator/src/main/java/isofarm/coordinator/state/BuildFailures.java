package isofarm.coordinator.state;

import isofarm.api.report.GateDecision;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import isofarm.verdict.FindingStatus;
import isofarm.verdict.Guarantee;
import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The failures of a campaign's build that no group of its report shows: deleted findings, and what
 * other campaigns of the build have lost or archived.
 */
final class BuildFailures {
  private final CampaignGate result;
  private final CampaignSeries series;

  /**
   * The campaigns with the same build and level, and no stronger model, including the evaluated
   * one.
   */
  private final List<CampaignRecord> campaigns;

  BuildFailures(CampaignGate result) {
    this.result = result;
    series = result.series;
    campaigns =
        series.campaigns.stream()
            .filter(each -> each.getBuildId().equals(result.campaign.getBuildId()))
            .filter(each -> each.getGuarantee().hasSameIsolation(result.campaign.getGuarantee()))
            .filter(
                each -> result.campaign.getCampaign().model().implies(each.getCampaign().model()))
            .toList();
  }

  /** Returns one decision for each value of {@code --fail-on} that they do not pass. */
  List<GateDecision> listDecisions() {
    List<GateDecision> decisions = new ArrayList<>();
    for (FailOn failOn : FailOn.values()) {
      Stream.concat(
              streamDeletedFailures(failOn),
              campaigns.stream()
                  .filter(each -> each.header.index() < result.campaign.header.index())
                  .filter(each -> !each.isConverted)
                  .flatMap(
                      each ->
                          Stream.of(findRejection(each, failOn), findLostSighting(each, failOn))
                              .flatMap(Optional::stream)))
          .min(Comparator.comparing(GateDecision::status))
          .ifPresent(decisions::add);
    }
    return decisions;
  }

  private Stream<GateDecision> streamDeletedFailures(FailOn failOn) {
    return result.gate.listDeletedFailures(failOn).stream()
        // The gate also takes a finding that is exempt from retests for a deleted one.
        .filter(verdict -> series.isDeleted(verdict.finding().id()))
        .map(
            verdict ->
                new GateDecision(
                    failOn,
                    verdict.decideExit(failOn),
                    "a deleted finding has failed on this build, and "
                        + verdict.describeReason(failOn)));
  }

  /** A group that fails in the evaluated campaign has a verdict of its own. */
  private Optional<GateDecision> findRejection(CampaignRecord earlier, FailOn failOn) {
    ArchiveRef archive = earlier.archive;
    if (archive == null || (failOn == FailOn.INTRODUCED && isAccepted())) {
      return Optional.empty();
    }
    return archive.listRejectedGroupIds(failOn).stream()
        .flatMap(id -> listPresentGroupIds(id, earlier).stream())
        .filter(id -> result.findGroup(id).filter(GroupVerdict::isFailing).isEmpty())
        .filter(id -> result.findGroup(id).filter(group -> isRefuted(group, earlier)).isEmpty())
        .filter(id -> !wasMutedSince(id, earlier))
        .findFirst()
        .map(
            id ->
                new GateDecision(
                    failOn,
                    ExitStatus.FAILED,
                    "campaign " + earlier.getId() + " has rejected this build for " + id));
  }

  /** A retest that reproduces an unreduced finding moves it out of its provisional group. */
  private List<String> listPresentGroupIds(String groupId, CampaignRecord earlier) {
    List<String> ids =
        GroupMember.listMembers(series.state, earlier.findingIds).stream()
            .filter(member -> member.findCause().isEmpty())
            .filter(
                member ->
                    GroupRules.computeProvisionalId(earlier, member.getAnomaly()).equals(groupId))
            .map(series::getGroupId)
            .distinct()
            .toList();
    return ids.isEmpty() ? List.of(GroupRules.resolveMerges(series.state, groupId)) : ids;
  }

  /** Returns whether retests under other limits or another timeout have ended the failure. */
  private boolean isRefuted(GroupVerdict group, CampaignRecord earlier) {
    Guarantee tested = result.campaign.getGuarantee();
    return group.verdicts().stream()
            .noneMatch(each -> earlier.getGuarantee().agreesWith(tested, each.finding().anomaly()))
        && Stream.of(FindingStatus.ALLOWED, FindingStatus.ABSENT, FindingStatus.FIXED)
            .anyMatch(group::hasStatus);
  }

  private boolean isAccepted() {
    return result.gate.listLiveWaivers().stream()
        .anyMatch(
            waiver ->
                waiver.kind() == Waiver.Kind.ACCEPTED
                    && waiver.build().equals(result.campaign.getBuildId()));
  }

  private boolean wasMutedSince(String groupId, CampaignRecord earlier) {
    return Stream.concat(series.state.waivers.stream(), series.state.endedMutings.stream())
        .filter(waiver -> CampaignRecord.parseIndex(waiver.campaignId()) >= earlier.header.index())
        .flatMap(waiver -> Stream.ofNullable(waiver.groupId()))
        .anyMatch(id -> GroupRules.resolveMerges(series.state, id).equals(groupId));
  }

  /**
   * A finding of the fingerprint on this build stands for a lost sighting, as it does in one
   * campaign. A campaign that was archived before format 6 keeps only their number.
   */
  private Optional<GateDecision> findLostSighting(CampaignRecord earlier, FailOn failOn) {
    List<String> lostKeys = earlier.sightings.listLostKeys();
    boolean isLost =
        (earlier.archive != null && lostKeys.isEmpty())
            ? earlier.archive.summary().totals().lostSightingCount() > 0
                && campaigns.stream().allMatch(each -> each.findingIds.isEmpty())
            : lostKeys.stream()
                .anyMatch(
                    key -> campaigns.stream().noneMatch(each -> each.sightings.hasFinding(key)));
    return isLost
        ? Optional.of(
            new GateDecision(
                failOn,
                ExitStatus.INCONCLUSIVE,
                "a sighting of campaign "
                    + earlier.getId()
                    + " on this build has no saved finding"))
        : Optional.empty();
  }
}
