package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.CaseSummary;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.history.finding.Cause;
import isofarm.replication.BlobHash;
import java.util.Collection;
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
    String name = campaign.getSeriesName();
    state
        .groupIdsByKey
        .computeIfAbsent(name, unused -> new TreeMap<>())
        .computeIfAbsent(
            finding.findLatestCause().orElseThrow().getPlainKey(),
            unused -> createGroup(state, name).id);
  }

  static void recordCase(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    recordCause(state, campaign, finding);
    if (state.isEntryBeforeFormat5()) {
      Format4Rules.announceFirstCases(state, campaign, finding);
    } else if (finding.cause != null
        && !finding
            .cause
            .getPlainKey()
            .equals(finding.findLatestCause().orElseThrow().getPlainKey())) {
      // The group was chosen for the cause that only the masked case has kept.
      finding.assignedMaskedGroupId = finding.assignedGroupId;
      finding.assignedGroupId = null;
    }
  }

  static void moveMembers(FarmState state, Command.MoveMembers move) {
    GroupRecord source = state.getGroup(move.sourceGroupId());
    List<GroupMember> members =
        move.memberIds().stream()
            .filter(id -> state.findings.containsKey(CaseSummary.parseFindingId(id)))
            .map(id -> GroupMember.parseId(state, id))
            .filter(member -> getUnmatchedGroupId(state, member).equals(source.id))
            .toList();
    if (members.isEmpty()) {
      return;
    }
    String targetId = move.targetGroupId();
    if (targetId == null) {
      GroupRecord target = createGroup(state, source.campaignName);
      target.keySuffix = move.sharesKeys() ? source.keySuffix : formatKeySuffix(target);
      targetId = target.id;
    }
    assignMembers(state, members, targetId);
  }

  /** Has no effect if a user has merged or muted the source since the leader's decision. */
  static void mergeMatchedGroups(FarmState state, Command.MergeMatchedGroups merge) {
    GroupRecord source = state.getGroup(merge.sourceGroupId());
    GroupRecord target = state.getGroup(merge.targetGroupId());
    if (source.mergedInto == null && target.mergedInto == null && !hasMuting(state, source.id)) {
      mergeGroups(state, source, target);
      source.isMatched = true;
    }
  }

  /** Returns whether a muting names the group, even one that has ended. */
  static boolean hasMuting(FarmState state, String groupId) {
    return Stream.concat(state.waivers.stream(), state.endedMutings.stream())
        .flatMap(waiver -> Stream.ofNullable(waiver.groupId()))
        .anyMatch(id -> resolveMerges(state, id).equals(groupId));
  }

  static void inheritNote(FarmState state, Command.InheritNote inheritance) {
    GroupRecord source = state.getGroup(inheritance.sourceGroupId());
    GroupRecord target = state.getGroup(resolveMerges(state, inheritance.targetGroupId()));
    if (source.noteHeirIds.add(inheritance.targetGroupId()) && !target.note.contains(source.note)) {
      target.note = (target.note + "\n" + source.note).strip();
    }
  }

  static String formatKeySuffix(GroupRecord group) {
    return "@" + group.id;
  }

  /**
   * Returns {@link GroupRecord#keySuffix} for a member. One that was separated from the default
   * group of its {@code cause} does not return under that group's waivers by a merge into a third
   * group.
   */
  static String getKeySuffix(FarmState state, GroupMember member, Cause cause) {
    GroupRecord group = state.getGroup(getGroupId(state, member));
    boolean staysSeparated =
        !state.isEntryBeforeFormat6()
            && !state.getGroup(getUnmergedGroupId(state, member)).keySuffix.isEmpty()
            && !group.id.equals(
                getDefaultGroupId(state, state.getCampaign(member.finding()), cause));
    return staysSeparated && group.keySuffix.isEmpty() ? formatKeySuffix(group) : group.keySuffix;
  }

  private static void assignMembers(FarmState state, List<GroupMember> members, String groupId) {
    for (GroupMember member : members) {
      ArchiveRules.markUnarchived(state, member.finding());
      if (member.masked()) {
        member.finding().assignedMaskedGroupId = groupId;
      } else {
        member.finding().assignedGroupId = groupId;
      }
    }
  }

  /** Returns the group to which the member was moved, or else that of its cause or its anomaly. */
  static String getGroupId(FarmState state, GroupMember member) {
    return resolveMerges(state, getUnmergedGroupId(state, member));
  }

  /** Like {@link #getGroupId}, without the merges of {@link Command.MergeMatchedGroups}. */
  static String getUnmatchedGroupId(FarmState state, GroupMember member) {
    String id = getUnmergedGroupId(state, member);
    GroupRecord group = state.groups.get(id);
    while (group != null && group.mergedInto != null && !group.isMatched) {
      id = group.mergedInto;
      group = state.groups.get(id);
    }
    return id;
  }

  private static String getUnmergedGroupId(FarmState state, GroupMember member) {
    FindingRecord finding = member.finding();
    CampaignRecord campaign = state.getCampaign(finding);
    return Optional.ofNullable(member.getAssignedGroupId())
        .or(() -> Format4Rules.findRoute(state, member))
        .or(() -> member.findCause().map(cause -> getUnmergedGroupId(state, campaign, cause)))
        .orElseGet(() -> getUnreducedGroupId(state, finding));
  }

  private static String getUnreducedGroupId(FarmState state, FindingRecord finding) {
    String id = computeProvisionalId(state.getCampaign(finding), finding.upload.anomaly());
    GroupRecord group = state.groups.get(id);
    return group == null ? id : group.mergeTargetIds.getOrDefault(finding.id, id);
  }

  /** Returns the group of a recorded cause. */
  static String getDefaultGroupId(FarmState state, CampaignRecord campaign, Cause cause) {
    return resolveMerges(state, getUnmergedGroupId(state, campaign, cause));
  }

  private static String getUnmergedGroupId(FarmState state, CampaignRecord campaign, Cause cause) {
    Map<String, String> idsByKey =
        requireNonNull(state.groupIdsByKey.get(campaign.getSeriesName()));
    return requireNonNull(idsByKey.get(cause.getPlainKey()));
  }

  /** Findings without a cause have one group for each campaign name and type of failure. */
  static String computeProvisionalId(CampaignRecord campaign, String anomaly) {
    return PROVISIONAL_PREFIX + hashText(campaign.getSeriesName() + "\n" + anomaly);
  }

  static boolean isProvisional(String groupId) {
    return groupId.startsWith(PROVISIONAL_PREFIX);
  }

  /** Returns the id of the resulting group. */
  static String editGroup(FarmState state, Command.EditGroup command) {
    GroupEdit edit = command.edit();
    for (WaiverRecord muting : command.mutings()) {
      WaiverRules.requireStoredBuild(state, state.getCampaign(muting.campaignId()), "muted");
    }
    GroupRecord group = registerGroup(state, command.groupId());
    String resultId = group.id;
    if (edit instanceof GroupEdit.Merge merge) {
      resultId = mergeGroups(state, group, registerGroup(state, merge.targetGroupId()));
    } else if (edit instanceof GroupEdit.Split split) {
      resultId = splitGroup(state, group, new TreeSet<>(split.caseIds()));
    } else if (edit instanceof GroupEdit.Annotate annotate) {
      annotateGroup(group, annotate);
    } else if (edit instanceof GroupEdit.Mute mute && state.isEntryBeforeFormat5()) {
      Format4Rules.muteGroup(state, group, mute.muted());
    } else if (edit instanceof GroupEdit.Mute mute && !mute.muted()) {
      WaiverRules.withdrawGroup(state, group.id);
    }
    WaiverRules.withdrawMembers(state, command.unmutedIds());
    command.mutings().forEach(muting -> WaiverRules.addWaiver(state, muting));
    return resultId;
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
    GroupRecord target = createGroup(state, source.campaignName);
    if (!state.isEntryBeforeFormat5()) {
      target.isUserSplit = true;
      target.keySuffix = formatKeySuffix(target);
    }
    if (state.isEntryBeforeFormat6()) {
      assignMembers(state, cases, target.id);
      return target.id;
    }
    Set<String> emptiedIds = listEmptiedGroupIds(state, source.id, caseIds);
    assignMembers(
        state,
        listSplitIds(state, source.id, caseIds).stream()
            .map(id -> GroupMember.parseId(state, id))
            .toList(),
        target.id);
    state
        .groupIdsByKey
        .values()
        .forEach(ids -> ids.replaceAll((key, id) -> emptiedIds.contains(id) ? target.id : id));
    return target.id;
  }

  /**
   * Returns the members that a split moves. If it takes all cases that one of several merged groups
   * has contributed, it undoes that merge, and so takes that group's other findings too.
   */
  static Set<String> listSplitIds(FarmState state, String groupId, Collection<String> caseIds) {
    Set<String> emptiedIds = listEmptiedGroupIds(state, groupId, caseIds);
    return streamMembers(state, groupId)
        .filter(
            member ->
                caseIds.contains(member.getId())
                    || emptiedIds.contains(getUnmergedGroupId(state, member)))
        .map(GroupMember::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<String> listEmptiedGroupIds(
      FarmState state, String groupId, Collection<String> caseIds) {
    Set<String> emptiedIds = new TreeSet<>();
    Set<String> remainingIds = new TreeSet<>();
    streamMembers(state, groupId)
        .filter(GroupMember::isCase)
        .forEach(
            member ->
                (caseIds.contains(member.getId()) ? emptiedIds : remainingIds)
                    .add(getUnmergedGroupId(state, member)));
    emptiedIds.removeAll(remainingIds);
    return emptiedIds;
  }

  private static Stream<GroupMember> streamMembers(FarmState state, String groupId) {
    return GroupMember.listMembers(state, state.findings.keySet()).stream()
        .filter(member -> getGroupId(state, member).equals(groupId));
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

  static Set<String> listCaseIds(FarmState state, GroupRecord group) {
    return state.campaigns.stream()
        .flatMap(campaign -> GroupMember.listMembers(state, campaign.caseIds).stream())
        .filter(member -> getGroupId(state, member).equals(group.id))
        .map(GroupMember::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static GroupRecord createGroup(FarmState state, String campaignName) {
    GroupRecord group = new GroupRecord("g" + ++state.groupCount, campaignName);
    state.groups.put(group.id, group);
    return group;
  }

  /** Returns a group's record. A group of findings without a cause gets it at its first edit. */
  private static GroupRecord registerGroup(FarmState state, String id) {
    if (isProvisional(id)) {
      for (FindingRecord finding : state.findings.values()) {
        if (getGroupId(state, new GroupMember(finding, false)).equals(id)) {
          String name = state.getCampaign(finding).getSeriesName();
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
