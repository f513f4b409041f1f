package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Cause;
import isofarm.replication.BlobHash;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives each cause a stable group id, and applies edits of groups. */
final class GroupRules {
  private static final int HASH_DIGIT_COUNT = 8;

  private static final String PROVISIONAL_PREFIX = "u";

  private GroupRules() {}

  static void recordCause(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    String name = campaign.getCampaign().name();
    state
        .groupIdsByKey
        .computeIfAbsent(name, unused -> new TreeMap<>())
        .computeIfAbsent(
            finding.findLatestCause().orElseThrow().getPlainKey(),
            unused -> createGroup(state, name));
  }

  static void recordCase(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    recordCause(state, campaign, finding);
    for (GroupMember member : GroupMember.listMembers(state, List.of(finding.id))) {
      if (campaign.getCampaign().webhook() != null
          && listCaseIds(state, state.getGroup(getGroupId(state, member))).size() == 1) {
        Announcements.announceGroup(state, campaign, member);
      }
    }
  }

  static void routeCause(FarmState state, Command.RouteCause route) {
    CampaignRecord campaign = state.getCampaign(route.campaignId());
    if (route.groupId() == null) {
      campaign.grouping.routes.computeIfAbsent(
          route.key(), unused -> createGroup(state, campaign.getCampaign().name()));
    } else {
      campaign.grouping.routes.put(route.key(), route.groupId());
    }
  }

  static void removeFinding(FarmState state, FindingRecord finding) {
    for (CampaignRecord campaign : state.campaigns) {
      if (!state.isEntryBeforeFormat4() && finding.findLatestCause().isPresent()) {
        campaign.retests.values().stream()
            .filter(retest -> retest.task().findingId().equals(finding.id))
            .forEach(retest -> keepVerdict(state, campaign, retest));
      }
      campaign.retests.values().removeIf(retest -> retest.task().findingId().equals(finding.id));
    }
  }

  /** Without the verdict, the deletion of a retested case would erase its group's fix. */
  private static void keepVerdict(FarmState state, CampaignRecord campaign, RetestRecord retest) {
    CaseVerdict absence = retest.isConfirmedAbsent() ? CaseVerdict.FIXED : CaseVerdict.ABSENT;
    campaign.grouping.deletedVerdicts.merge(
        getGroupId(state, GroupMember.fromRetest(state, retest)),
        retest.getVerdict() == Verdict.ABSENT ? absence : CaseVerdict.INCONCLUSIVE,
        (first, second) -> Collections.max(List.of(first, second)));
  }

  /** Returns the group that a split, a route or the member's cause names, in that order. */
  static String getGroupId(FarmState state, GroupMember member) {
    FindingRecord finding = member.finding();
    CampaignRecord campaign = state.getCampaign(finding);
    return resolveMerges(
        state,
        Optional.ofNullable(
                member.masked() ? finding.assignedMaskedGroupId : finding.assignedGroupId)
            .or(() -> member.findRouteKey(state).map(campaign.grouping.routes::get))
            .or(() -> member.findCause().map(cause -> getDefaultGroupId(state, campaign, cause)))
            .orElseGet(() -> getUnreducedGroupId(state, finding)));
  }

  private static String getUnreducedGroupId(FarmState state, FindingRecord finding) {
    String id = computeProvisionalId(state.getCampaign(finding), finding.upload.anomaly());
    GroupRecord group = state.groups.get(id);
    return group == null ? id : group.mergeTargetIds.getOrDefault(finding.id, id);
  }

  /** Returns the group of a recorded cause that has no route. */
  static String getDefaultGroupId(FarmState state, CampaignRecord campaign, Cause cause) {
    Map<String, String> idsByKey =
        requireNonNull(state.groupIdsByKey.get(campaign.getCampaign().name()));
    return resolveMerges(state, requireNonNull(idsByKey.get(cause.getPlainKey())));
  }

  /** Findings without a cause have one group for each campaign name and type of failure. */
  static String computeProvisionalId(CampaignRecord campaign, String anomaly) {
    return PROVISIONAL_PREFIX + hashText(campaign.getCampaign().name() + "\n" + anomaly);
  }

  static boolean isProvisional(String groupId) {
    return groupId.startsWith(PROVISIONAL_PREFIX);
  }

  /** Returns the id of the resulting group. */
  static String editGroup(FarmState state, String groupId, GroupEdit edit) {
    GroupRecord group = registerGroup(state, groupId);
    if (edit instanceof GroupEdit.Merge merge) {
      return mergeGroups(state, group, registerGroup(state, merge.targetGroupId()));
    }
    if (edit instanceof GroupEdit.Split split) {
      return splitGroup(state, group, new TreeSet<>(split.caseIds()));
    }
    if (edit instanceof GroupEdit.Annotate annotate) {
      annotateGroup(group, annotate);
    } else if (edit instanceof GroupEdit.Mute mute) {
      group.muted = mute.muted();
      if (!state.isEntryBeforeFormat4()) {
        state.listCampaigns(group.campaignName).stream()
            .filter(
                campaign ->
                    campaign.findDelivery().isPresent() || hasShownGroup(state, campaign, group.id))
            .forEach(campaign -> group.mutedCampaignIndex = campaign.header.index());
      }
    }
    return group.id;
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
        .anyMatch(member -> getGroupId(state, member).equals(groupId));
  }

  private static void annotateGroup(GroupRecord group, GroupEdit.Annotate edit) {
    // The note equals edit.note() if the request is a retry.
    if (edit.expectedNote() != null
        && !List.of("", edit.expectedNote(), edit.note())
            .contains(group.note.replace("\r\n", "\n").strip())) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "another user has changed the note of group " + group.id + " to: " + group.note);
    }
    group.note = edit.note();
  }

  private static String splitGroup(FarmState state, GroupRecord source, Set<String> caseIds) {
    List<GroupMember> cases = caseIds.stream().map(id -> GroupMember.parseId(state, id)).toList();
    Set<String> sourceIds = listCaseIds(state, source);
    if (!cases.isEmpty() && Collections.disjoint(sourceIds, caseIds)) {
      GroupRecord current = state.groups.get(getGroupId(state, cases.get(0)));
      if (current != null && caseIds.equals(listCaseIds(state, current))) {
        return current.id;
      }
    }
    if (cases.isEmpty() || !sourceIds.containsAll(caseIds) || sourceIds.equals(caseIds)) {
      throw new ApiException(
          ErrorCode.INVALID,
          "expected some but not all of the cases of group " + source.id + ": " + sourceIds);
    }
    String targetId = createGroup(state, source.campaignName);
    for (GroupMember member : cases) {
      ArchiveRules.markUnarchived(state, member.finding());
      if (member.masked()) {
        member.finding().assignedMaskedGroupId = targetId;
      } else {
        member.finding().assignedGroupId = targetId;
      }
    }
    return targetId;
  }

  private static String mergeGroups(FarmState state, GroupRecord source, GroupRecord target) {
    if (!source.campaignName.equals(target.campaignName)) {
      throw new ApiException(
          ErrorCode.INVALID,
          "groups " + source.id + " and " + target.id + " belong to different campaign names");
    }
    if (!source.id.equals(target.id)) {
      target.note = (target.note + "\n" + source.note).strip();
      if (isProvisional(source.id) && !state.isEntryBeforeFormat4()) {
        // Later findings of this type of failure can have another bug.
        source.editedFindingIds.forEach(id -> source.mergeTargetIds.putIfAbsent(id, target.id));
        source.note = "";
      } else {
        source.mergedInto = target.id;
      }
    }
    return target.id;
  }

  private static Set<String> listCaseIds(FarmState state, GroupRecord group) {
    return state.campaigns.stream()
        .flatMap(campaign -> GroupMember.listMembers(state, campaign.caseIds).stream())
        .filter(member -> getGroupId(state, member).equals(group.id))
        .map(GroupMember::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String createGroup(FarmState state, String campaignName) {
    String id = "g" + ++state.groupCount;
    state.groups.put(id, new GroupRecord(id, campaignName));
    return id;
  }

  /** Returns a group's record. A group of findings without a cause gets it at its first edit. */
  private static GroupRecord registerGroup(FarmState state, String id) {
    if (isProvisional(id)) {
      for (FindingRecord finding : state.findings.values()) {
        if (getGroupId(state, new GroupMember(finding, false)).equals(id)) {
          String name = state.getCampaign(finding).getCampaign().name();
          state
              .groups
              .computeIfAbsent(id, unused -> new GroupRecord(id, name))
              .editedFindingIds
              .add(finding.id);
        }
      }
    }
    return state.getGroup(resolveMerges(state, id));
  }

  static String resolveMerges(FarmState state, String id) {
    GroupRecord group = state.groups.get(id);
    return group == null || group.mergedInto == null ? id : resolveMerges(state, group.mergedInto);
  }

  private static String hashText(String text) {
    return BlobHash.computeHash(text.getBytes(UTF_8)).hex().substring(0, HASH_DIGIT_COUNT);
  }
}
