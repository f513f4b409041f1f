package isofarm.coordinator.state;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.CampaignPlan;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Applies the log entries of formats 2 to 4 that the evidence table and the waivers have replaced.
 * They write the stored fields of format 4, which only the conversion to format 5 reads.
 */
final class Format4Rules {
  private Format4Rules() {}

  static void applyPlan(FarmState state, CampaignRecord campaign, CampaignPlan plan) {
    for (Task.Retest task : plan.retests()) {
      if (state.findings.containsKey(task.findingId())) {
        campaign.retests.putIfAbsent(task.getJobId(), new RetestRecord(task, null));
      }
    }
  }

  static boolean isOpenRetest(CampaignRecord campaign, Task.Retest task) {
    RetestRecord retest = campaign.retests.get(task.getJobId());
    return retest != null && retest.result() == null;
  }

  static void recordRetest(FarmState state, Task.Retest task, TaskResult.Retested result) {
    RetestRecord retest = new RetestRecord(task, result);
    state.getCampaign(task.campaignId()).retests.put(task.getJobId(), retest);
    retest
        .findSuccessor(state)
        .filter(FindingRecord::hasRetestedReplies)
        .ifPresent(
            successor ->
                successor.inheritedKey = state.getFinding(task.findingId()).getSightingKey());
  }

  static boolean isResultOf(Task.Backdate task, TaskResult.Backdated result) {
    String lastGoodId = result.lastGoodCampaignId();
    return (task.baselineId() == null) == (result.baseline() == null)
        && (lastGoodId == null || task.earlierCampaignIds().contains(lastGoodId))
        && (result.firstBadCampaignId().equals(task.campaignId())
            || task.earlierCampaignIds().contains(result.firstBadCampaignId()));
  }

  static void recordBackdating(FarmState state, Task.Backdate task, TaskResult.Backdated reported) {
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    TaskResult.Backdated result =
        state.isEntryBeforeFormat4() ? reported : checkBaselineBuild(state, campaign, reported);
    GroupMember member = new GroupMember(state.getFinding(task.findingId()), task.retained());
    if (!task.earlierCampaignIds().isEmpty()) {
      member.finding().backdating =
          new TaskResult.Backdated(result.lastGoodCampaignId(), result.firstBadCampaignId(), null);
    }
    if (result.baseline() != null) {
      campaign.grouping.baselineResults.put(member.getId(), result.baseline());
    }
  }

  /** Discards the result of a baseline that answered {@code BUILD} like the tested build. */
  private static TaskResult.Backdated checkBaselineBuild(
      FarmState state, CampaignRecord campaign, TaskResult.Backdated result) {
    BaselineResult baseline = result.baseline();
    if (baseline == null || campaign.getBaselineIndex() < 0) {
      return result;
    }
    CampaignCounters expected = state.campaigns.get(campaign.getBaselineIndex()).counters;
    if (baseline.build().isEmpty()
        || expected.hasBuildReply(baseline.build())
        || expected.overlapsTruncatedReplies(campaign.counters)
        || !campaign.counters.hasBuildReply(baseline.build())) {
      return result;
    }
    String reason =
        "the baseline answered BUILD like the tested build, and not with '"
            + expected.build
            + "'; its target may use a path outside its bundle";
    return new TaskResult.Backdated(
        null,
        campaign.getId(),
        new BaselineResult(baseline.build(), Verdict.UNUSABLE, reason, null));
  }

  static void routeCause(FarmState state, Command.RouteCause route) {
    CampaignRecord campaign = state.getCampaign(route.campaignId());
    if (route.groupId() == null) {
      campaign.grouping.routes.computeIfAbsent(
          route.key(), unused -> GroupRules.createGroup(state, campaign.getCampaign().name()).id);
    } else {
      campaign.grouping.routes.put(route.key(), route.groupId());
    }
  }

  /** Returns the group that the member's campaign has chosen for its cause, if there is one. */
  static Optional<String> findRoute(FarmState state, GroupMember member) {
    CampaignGrouping grouping = state.getCampaign(member.finding()).grouping;
    Cause cause = member.findCause().orElse(null);
    if (grouping.routes.isEmpty() || cause == null || cause.key().isEmpty()) {
      return Optional.empty();
    }
    BaselineResult result = grouping.baselineResults.get(member.getId());
    Verdict verdict = result == null ? Verdict.UNUSABLE : result.verdict();
    boolean isIntroduced =
        verdict == Verdict.ABSENT || (verdict != Verdict.REPRODUCED && cause.isIntroduced());
    return Optional.ofNullable(
        grouping.routes.get(isIntroduced ? cause.asIntroduced().key() : cause.getPlainKey()));
  }

  static void announceFirstCases(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    for (GroupMember member : GroupMember.listMembers(state, List.of(finding.id))) {
      if (campaign.getCampaign().webhook() != null
          && GroupRules.listCaseIds(state, state.getGroup(GroupRules.getGroupId(state, member)))
                  .size()
              == 1) {
        NotificationRules.announceGroup(state, campaign, member, null);
      }
    }
  }

  static void muteGroup(FarmState state, GroupRecord group, boolean isMuted) {
    group.muted = isMuted;
    if (!state.isEntryBeforeFormat4()) {
      state.listCampaigns(group.campaignName).stream()
          .filter(
              campaign ->
                  campaign.findDelivery().isPresent() || hasShownGroup(state, campaign, group.id))
          .forEach(campaign -> group.mutedCampaignIndex = campaign.header.index());
    }
  }

  /**
   * A muting before format 4 has no date, and covers every campaign that precedes {@code started}.
   */
  static void dateEarlierMutings(FarmState state, CampaignRecord started) {
    String name = started.getCampaign().name();
    for (GroupRecord group : state.groups.values()) {
      if (!state.isEntryBeforeFormat4()
          && group.campaignName.equals(name)
          && group.muted != null
          && group.mutedCampaignIndex == null) {
        state.listCampaigns(name).stream()
            .filter(
                earlier ->
                    earlier.startedAt != null && earlier.header.index() < started.header.index())
            .forEach(earlier -> group.mutedCampaignIndex = earlier.header.index());
      }
    }
  }

  private static boolean hasShownGroup(FarmState state, CampaignRecord campaign, String groupId) {
    return Stream.concat(
            GroupMember.listMembers(state, campaign.findingIds).stream(),
            campaign.retests.values().stream()
                .filter(retest -> retest.getVerdict() == Verdict.REPRODUCED)
                .map(retest -> GroupMember.fromRetest(state, retest)))
        .anyMatch(member -> GroupRules.getGroupId(state, member).equals(groupId));
  }

  static void removeRetests(FarmState state, FindingRecord finding) {
    for (CampaignRecord campaign : state.campaigns) {
      campaign.retests.values().removeIf(retest -> retest.task().findingId().equals(finding.id));
    }
  }

  /** Gives a group the note and the muting that it had inherited through a deleted finding. */
  static void applyRetainedEdits(FarmState state, JsonNode edits) {
    GroupRecord group = state.groups.get(edits.path("group_id").asText());
    if (group == null) {
      return;
    }
    if (group.note.isEmpty()) {
      group.note = edits.path("note").asText();
    }
    JsonNode muting = edits.path("muting");
    if (!muting.isObject()) {
      return;
    }
    if (group.muted == null && !GroupRules.isProvisional(group.id)) {
      GroupRecord source = state.getGroup(muting.path("source_group_id").asText());
      group.muted = source.muted;
      group.mutedCampaignIndex = source.mutedCampaignIndex;
    }
    for (JsonNode successorId : muting.path("successor_ids")) {
      group.editedFindingIds.add(successorId.asText());
      group.mutedSuccessorIds.add(successorId.asText());
    }
  }
}
