package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.Submission;
import isofarm.api.report.GroupStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Retesting earlier campaigns' cases on a new build. */
final class RetestRules {
  private RetestRules() {}

  static void queueRetests(FarmState state, CampaignRecord campaign) {
    for (GroupRecord group : state.groups.values()) {
      if (!group.campaignName.equals(campaign.getCampaign().name())) {
        continue;
      }
      for (FindingRecord finding : state.listFindings(group.caseIds)) {
        if (finding.representative && isEarlierCase(state, finding, campaign)) {
          String control =
              needsControl(state, finding, campaign) ? finding.controlCampaignId : null;
          campaign.retests.put(finding.id, new CampaignRecord.RetestEntry(finding.fixed, null));
          campaign.queueTask(new Task.Retest(0, campaign.getId(), finding.id, control));
        }
      }
    }
  }

  static void recordRetest(FarmState state, Task.Retest task, TaskResult.Retested result) {
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    FindingRecord finding = state.getFinding(task.caseId());
    boolean wasFixed = requireNonNull(campaign.retests.get(finding.id)).wasFixed();
    CampaignRecord.RetestEntry entry = new CampaignRecord.RetestEntry(wasFixed, result);
    campaign.retests.put(finding.id, entry);
    GroupRecord group = state.getGroup(finding.groupId);
    if (entry.isFailing()) {
      finding.fixed = false;
      finding.controlCampaignId = campaign.getId();
    } else if (entry.isFixed()) {
      listEquivalentCases(state, group, finding, campaign).forEach(other -> other.fixed = true);
    }
    splitFixedCases(state, campaign, group);
  }

  /** Returns the status of {@code group} in {@code campaign}, which shows or retests it. */
  static GroupStatus computeStatus(FarmState state, CampaignRecord campaign, GroupRecord group) {
    if (findFirstCampaign(state, group).equals(campaign.getId())) {
      return GroupStatus.NEW;
    }
    List<CampaignRecord.RetestEntry> retests = listRetests(campaign, group);
    boolean hasCase =
        state.listFindings(group.caseIds).stream()
            .anyMatch(finding -> finding.upload.campaignId().equals(campaign.getId()));
    if (hasCase || retests.stream().anyMatch(CampaignRecord.RetestEntry::isFailing)) {
      boolean wasFixed =
          !retests.isEmpty() && retests.stream().allMatch(CampaignRecord.RetestEntry::wasFixed);
      return wasFixed ? GroupStatus.REGRESSED : GroupStatus.STILL_FAILING;
    }
    return retests.stream().allMatch(CampaignRecord.RetestEntry::isFixed)
        ? GroupStatus.FIXED
        : GroupStatus.INCONCLUSIVE;
  }

  static String findFirstCampaign(FarmState state, GroupRecord group) {
    return state.listFindings(group.caseIds).stream()
        .map(finding -> finding.upload.campaignId())
        .min(Comparator.comparingInt(CampaignRecord::parseIndex))
        .orElseThrow();
  }

  /** Without a bundle, the same command starts the new build, so it cannot serve as a control. */
  private static boolean needsControl(
      FarmState state, FindingRecord finding, CampaignRecord campaign) {
    Submission control = state.getCampaign(finding.controlCampaignId).header.submission();
    if (finding.fixed) {
      return false;
    }
    // Retention keeps the bundles of retested cases, but a split can select another case later.
    return control.bundleHash() == null
        ? !control.campaign().target().equals(campaign.getCampaign().target())
        : state.bundles.containsKey(control.bundleHash());
  }

  /** A build that fixes some of a group's cases and not others shows that they differ in cause. */
  private static void splitFixedCases(FarmState state, CampaignRecord campaign, GroupRecord group) {
    List<CampaignRecord.RetestEntry> retests = listRetests(campaign, group);
    if (retests.stream().allMatch(entry -> entry.result() != null)
        && retests.stream().anyMatch(CampaignRecord.RetestEntry::isFailing)
        && retests.stream().anyMatch(CampaignRecord.RetestEntry::isFixed)) {
      List<FindingRecord> fixedCases =
          state.listFindings(group.caseIds).stream().filter(finding -> finding.fixed).toList();
      if (!fixedCases.isEmpty()) {
        GroupRules.splitGroup(state, group, fixedCases);
      }
    }
  }

  /** Returns {@code representative} and the earlier cases that it stands for. */
  private static List<FindingRecord> listEquivalentCases(
      FarmState state, GroupRecord group, FindingRecord representative, CampaignRecord campaign) {
    return state.listFindings(group.caseIds).stream()
        .filter(finding -> finding.upload.shape().key().equals(representative.upload.shape().key()))
        .filter(finding -> isEarlierCase(state, finding, campaign))
        .toList();
  }

  private static boolean isEarlierCase(
      FarmState state, FindingRecord finding, CampaignRecord campaign) {
    return state.getCampaign(finding.upload.campaignId()).header.index() < campaign.header.index();
  }

  private static List<CampaignRecord.RetestEntry> listRetests(
      CampaignRecord campaign, GroupRecord group) {
    return group.caseIds.stream().map(campaign.retests::get).filter(Objects::nonNull).toList();
  }
}
