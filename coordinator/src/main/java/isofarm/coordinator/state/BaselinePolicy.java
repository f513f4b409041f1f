package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.config.TargetSpec;
import isofarm.history.run.EvidenceRules;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Chooses the campaign with whose build the next one is compared. No bug of that build can be
 * introduced again, so the campaign must have reported which bugs its build added.
 */
final class BaselinePolicy {
  private BaselinePolicy() {}

  static Optional<CampaignRecord> chooseBaseline(FarmState state, String campaignName) {
    List<CampaignRecord> campaigns = state.listCampaigns(campaignName);
    for (int index = campaigns.size() - 1; index >= 0; index--) {
      CampaignRecord candidate = campaigns.get(index);
      if (candidate.findDelivery().isPresent()
          && candidate.counters.seedCount > 0
          && (candidate.baselineId == null
              || findEarlierDecision(candidate, campaigns.subList(index + 1, campaigns.size()))
                  .orElseGet(() -> hasCompleteComparison(state, candidate)))) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  /** Returns the ids of the archived campaigns that only their archives can judge as baselines. */
  static List<String> listUndecidedArchives(FarmState state, String campaignName) {
    List<CampaignRecord> campaigns = state.listCampaigns(campaignName);
    return campaigns.stream()
        .filter(each -> each.archive != null && each.hadCompleteComparison == null)
        .filter(
            each ->
                findEarlierDecision(
                        each, campaigns.subList(campaigns.indexOf(each) + 1, campaigns.size()))
                    .isEmpty())
        .map(CampaignRecord::getId)
        .toList();
  }

  /** Returns the ids of the finished campaigns that a deletion of the finding could judge anew. */
  static List<String> listDependentCampaigns(FarmState state, String findingId) {
    return state.campaigns.stream()
        .filter(
            each ->
                each.state == CampaignState.FINISHED
                    && each.archive == null
                    && each.hadCompleteComparison == null)
        .filter(
            each ->
                each.findingIds.contains(findingId)
                    || each.retests.values().stream()
                        .anyMatch(retest -> retest.task().findingId().equals(findingId)))
        .map(CampaignRecord::getId)
        .toList();
  }

  /** An archived campaign's results are pruned, so the choice that was made with them stands. */
  private static Optional<Boolean> findEarlierDecision(
      CampaignRecord candidate, List<CampaignRecord> laterCampaigns) {
    return laterCampaigns.stream()
        .filter(later -> candidate.archive != null && later.getCampaign().baseline() == null)
        .filter(later -> later.startedAt != null && later.startMillis >= candidate.endMillis)
        .findFirst()
        .map(later -> candidate.getId().equals(later.baselineId));
  }

  static boolean hasCompleteComparison(FarmState state, CampaignRecord campaign) {
    if (campaign.hadCompleteComparison != null) {
      return campaign.hadCompleteComparison;
    }
    Backdating backdating = new Backdating(state, campaign);
    boolean hasIntroducedGroup = false;
    VerdictMatrix matrix = new VerdictMatrix(state, campaign.getCampaign().name());
    if (campaign.sightings.countLost() > 0 || mayHaveMissedReturn(matrix, campaign)) {
      return false;
    }
    // A baseline that never starts again must not prevent every later comparison.
    boolean replacesBaseline =
        campaign.grouping.hasAbandonedComparison
            && !listEarlierAbandonments(state, campaign).isEmpty();
    GroupSuccession succession = new GroupSuccession(state, campaign, matrix);
    for (GroupHistory group : matrix.listGroups()) {
      if (group.hasColumn(campaign) && group.computeStatus(campaign).isFailing()) {
        GroupHistory.Column column = group.getColumn(campaign);
        Boolean isIntroduced = backdating.decideIntroduced(column);
        if ((isIntroduced == null
                ? !(replacesBaseline
                    && (succession.findMuting(group).isPresent() || mayBeInBaseline(state, column)))
                : (isIntroduced && !column.wasReportedFailing()))
            && !succession.isMuted(group)
            && !(addsAlternativeSetting(state, campaign)
                && column.listFailingCases(state).stream().anyMatch(backdating::failsOnBaseline))) {
          return false;
        }
        hasIntroducedGroup |= Boolean.TRUE.equals(isIntroduced);
      }
    }
    // An introduced crash can itself be the cause of a deficit.
    return hasIntroducedGroup
        || EvidenceRules.findCampaignDeficit(campaign.counters.statistics).isEmpty();
  }

  /**
   * Returns the campaigns with an earlier verdict that could not use the baseline of {@code
   * campaign}.
   */
  static List<CampaignRecord> listEarlierAbandonments(FarmState state, CampaignRecord campaign) {
    return state.campaigns.subList(0, campaign.header.index()).stream()
        .filter(
            earlier ->
                earlier.grouping.hasAbandonedComparison
                    && Objects.equals(earlier.baselineId, campaign.baselineId)
                    && earlier.wasDeliveredBefore(campaign))
        .toList();
  }

  /**
   * Returns whether {@code campaign} has no baseline, although the previous verdict had a bundle.
   */
  static boolean hasExpiredBaseline(FarmState state, CampaignRecord campaign) {
    return campaign.baselineId == null
        && state.listCampaigns(campaign.getCampaign().name()).stream()
            .filter(earlier -> earlier.counters.seedCount > 0)
            .filter(earlier -> earlier.acknowledgedMillis <= campaign.startMillis)
            .filter(
                earlier ->
                    earlier
                        .findDelivery()
                        .filter(end -> end.millis() < campaign.startMillis)
                        .isPresent())
            .reduce((earlier, later) -> later)
            .filter(previous -> previous.header.submission().bundleHash() != null)
            .isPresent();
  }

  /** Returns whether only a setting was added to the baseline's bundle. */
  private static boolean mayBeInBaseline(FarmState state, GroupHistory.Column column) {
    CampaignRecord campaign = column.campaign();
    return addsAlternativeSetting(state, campaign)
        && Objects.equals(
            campaign.header.submission().bundleHash(),
            state.campaigns.get(campaign.getBaselineIndex()).header.submission().bundleHash());
  }

  /**
   * The baseline can then replay no new case, so skipping the campaign would never give a verdict.
   * An added fault or node counts as such a setting.
   */
  private static boolean addsAlternativeSetting(FarmState state, CampaignRecord campaign) {
    if (campaign.getBaselineIndex() < 0) {
      return false;
    }
    TargetSpec baseline = state.campaigns.get(campaign.getBaselineIndex()).getCampaign().target();
    TargetSpec target = campaign.getCampaign().target();
    return !baseline.faults().containsAll(target.faults())
        || baseline.nodes() < target.nodes()
        || target.alternatives().entrySet().stream()
            .anyMatch(
                setting ->
                    !setting.getValue().stream()
                        .allMatch(value -> baseline.listsSetting(setting.getKey(), value)));
  }

  private static boolean mayHaveMissedReturn(VerdictMatrix matrix, CampaignRecord campaign) {
    return campaign.retests.values().stream()
        .filter(retest -> retest.result() == null)
        .map(matrix::getRow)
        .anyMatch(row -> row.isCase() && row.wasAbsent());
  }
}
