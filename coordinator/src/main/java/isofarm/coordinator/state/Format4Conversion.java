package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.CaseSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.TargetFailure;
import isofarm.verdict.ReplayOutcome;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts the retests, comparisons and routes of formats 1 to 4 to the evidence table. Every
 * replica runs it at the same log index, so it reads only stored facts, and never the gate.
 * journal/format-5.md gives the reasons.
 */
final class Format4Conversion {
  /** Format 4 did not count the replays on other builds. */
  private static final ReplayCounts NO_RUNS = new ReplayCounts(0, 0);

  private Format4Conversion() {}

  /** {@code entryFormat} is that of the entry which causes the conversion. */
  static void convertState(FarmState state, int entryFormat) {
    for (Lease lease : List.copyOf(state.leases.values())) {
      if (lease.getTask() instanceof Task.Retest || lease.getTask() instanceof Task.Backdate) {
        LeaseRules.revokeLease(state, lease, null);
      }
    }
    List<GroupMember> members = GroupMember.listMembers(state, state.findings.keySet());
    members.forEach(member -> convertRoute(state, member));
    members.forEach(member -> separateKeys(state, member));
    state.campaigns.forEach(campaign -> convertCampaign(state, campaign));
    state.campaigns.stream()
        .collect(
            Collectors.groupingBy(
                each -> each.getCampaign().name(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(campaigns -> new Format4Waivers(state, campaigns, entryFormat).writeWaivers());
    state.needsConversion = false;
    state.invalidateViews();
  }

  private static void convertRoute(FarmState state, GroupMember member) {
    if (member.getAssignedGroupId() == null) {
      String groupId = Format4Rules.findRoute(state, member).orElse(null);
      if (member.masked()) {
        member.finding().assignedMaskedGroupId = groupId;
      } else {
        member.finding().assignedGroupId = groupId;
      }
    }
  }

  /**
   * Keeps the waivers of two groups apart. A finding without a cause key has only its fingerprint,
   * and a group that is not the default group of any cause was separated from one that is.
   */
  private static void separateKeys(FarmState state, GroupMember member) {
    FindingRecord finding = member.finding();
    finding.hasOutdatedKey =
        member.isCase()
            && finding.retained == null
            && member.getAnomaly().equals(TargetFailure.Crash.NAME);
    if (finding.hasUnclassifiedCase()
        || member.findCause().filter(cause -> cause.key().isEmpty()).isPresent()) {
      finding.inheritedKey =
          finding.upload.fingerprint().key() + "@" + GroupRules.getGroupId(state, member);
      return;
    }
    if (member.getAssignedGroupId() == null || member.findCause().isEmpty()) {
      return;
    }
    GroupRecord group = state.groups.get(GroupRules.getGroupId(state, member));
    if (group != null
        && state.groupIdsByKey.getOrDefault(group.campaignName, new TreeMap<>()).values().stream()
            .noneMatch(id -> GroupRules.resolveMerges(state, id).equals(group.id))) {
      group.keySuffix = GroupRules.formatKeySuffix(group);
      group.isUserSplit =
          state.campaigns.stream().noneMatch(each -> each.grouping.routes.containsValue(group.id));
    }
  }

  private static void convertCampaign(FarmState state, CampaignRecord campaign) {
    TreeSet<String> openRetestIds = new TreeSet<>();
    for (RetestRecord retest : campaign.retests.values()) {
      Optional<GroupMember> member =
          findMember(state, retest.task().findingId(), retest.task().retained());
      if (member.isPresent() && retest.result() != null) {
        ReplayRules.recordRetest(state, retest.task(), retest.result());
      }
      member
          .filter(each -> retest.result() != null || !wasAbsent(state, each))
          .ifPresent(each -> openRetestIds.add(each.getId()));
    }
    campaign.replays.stream()
        .filter(row -> row.isRetest() && row.outcome() != ReplayOutcome.UNUSABLE)
        .forEach(row -> openRetestIds.remove(row.memberId()));
    convertBaselineResults(state, campaign);
    state.listFindings(campaign.findingIds).forEach(finding -> convertRange(campaign, finding));
    if (campaign.state.hasEnded()) {
      campaign.isConverted = true;
      campaign.openRetestIds = openRetestIds;
      campaign.isComplete =
          campaign.state == CampaignState.FINISHED
              && campaign.counters.statistics.committedCount() > 0;
      campaign.hasReportedWaiver = campaign.findDelivery().isPresent();
    } else if (campaign.baselineId != null) {
      campaign.waivedIds.add(campaign.baselineId);
    }
    campaign.retests.clear();
    campaign.grouping.baselineResults.clear();
    campaign.grouping.routes.clear();
  }

  /** The repetition of an absent unreduced finding was optional. */
  private static boolean wasAbsent(FarmState state, GroupMember member) {
    return member.findCause().isEmpty()
        && state.campaigns.stream()
            .flatMap(campaign -> campaign.replays.stream())
            .anyMatch(
                row ->
                    row.outcome() == ReplayOutcome.ABSENT && row.memberId().equals(member.getId()));
  }

  private static void convertBaselineResults(FarmState state, CampaignRecord campaign) {
    String baselineId = campaign.baselineId;
    if (baselineId == null) {
      return;
    }
    campaign.grouping.baselineResults.forEach(
        (id, result) -> {
          // Any other verdict left `introduced` undecided, and is worth another comparison.
          ReplayOutcome outcome =
              result.verdict() == Verdict.REPRODUCED || result.verdict() == Verdict.ABSENT
                  ? ReplayRules.convertVerdict(result.verdict(), NO_RUNS)
                  : ReplayOutcome.UNUSABLE;
          findMember(state, CaseSummary.parseFindingId(id), CaseSummary.isMaskedId(id))
              .ifPresent(member -> addRow(campaign, member, baselineId, outcome, result));
        });
  }

  private static void convertRange(CampaignRecord campaign, FindingRecord finding) {
    TaskResult.Backdated range = finding.backdating;
    if (range == null) {
      return;
    }
    GroupMember member = new GroupMember(finding, false);
    if (!range.firstBadCampaignId().equals(campaign.getId())) {
      addRow(campaign, member, range.firstBadCampaignId(), ReplayOutcome.REPRODUCED, null);
    }
    if (range.lastGoodCampaignId() != null) {
      addRow(campaign, member, range.lastGoodCampaignId(), ReplayOutcome.ABSENT, null);
    }
    finding.backdating = null;
  }

  private static void addRow(
      CampaignRecord campaign,
      GroupMember member,
      String definitionId,
      ReplayOutcome outcome,
      @Nullable BaselineResult comparison) {
    campaign.replays.add(
        new ReplayRecord(
            member.getId(),
            member.computeScheduleId(),
            definitionId,
            /* isRetest= */ false,
            outcome,
            NO_RUNS,
            null,
            comparison == null ? "" : comparison.reason(),
            comparison));
  }

  private static Optional<GroupMember> findMember(
      FarmState state, String findingId, boolean isMasked) {
    return Optional.ofNullable(state.findings.get(findingId))
        .filter(finding -> !isMasked || finding.retained != null)
        .map(finding -> new GroupMember(finding, isMasked));
  }
}
