package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.report.FindingState;
import isofarm.api.work.Verdict;
import isofarm.history.finding.Fingerprint;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The groups of one campaign's findings. A member with a cause is in the group of that cause. Any
 * other is in the group to which the campaign's other results point, if there is one.
 */
final class GroupMembers {
  /** The snapshot of the campaign's findings for which this object is valid. */
  final Backlog backlog;

  private final FarmState state;
  private final CampaignRecord campaign;
  private final Map<GroupMember, String> groupIds = new LinkedHashMap<>();
  private final List<GroupMember> distinctMembers;

  GroupMembers(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    backlog = state.getBacklog(campaign);
    List<GroupMember> members = GroupMember.listMembers(state, campaign.findingIds);
    distinctMembers =
        members.stream()
            .filter(member -> backlog.getState(member.finding()) != FindingState.DUPLICATE)
            .toList();
    members.stream()
        .filter(
            member -> member.findCause().isPresent() || member.finding().assignedGroupId != null)
        .forEach(member -> groupIds.put(member, GroupRules.getGroupId(state, member)));
    addUnclassifiedFindings(
        members.stream().filter(member -> member.findCause().isEmpty()).toList());
  }

  String getGroupId(GroupMember member) {
    return requireNonNull(groupIds.get(member));
  }

  /** Returns the cases, the masked cases and the pending findings, without the duplicates. */
  List<GroupMember> listDistinctMembers() {
    return distinctMembers;
  }

  /**
   * A retest's reproduction stays in the retested group, unless that is provisional and this
   * campaign has classified the retested fingerprint key. Any other finding joins the most frequent
   * group of its fingerprint key, among the groups that fail on this campaign's build.
   */
  private void addUnclassifiedFindings(List<GroupMember> members) {
    Map<GroupMember, String> failing = new LinkedHashMap<>(groupIds);
    Map<GroupMember, String> notIntroduced = new LinkedHashMap<>(groupIds);
    notIntroduced.keySet().removeIf(member -> member.isIntroduced(state));
    Map<String, String> classifiedIdsByKey = chooseGroupsByKey(notIntroduced);
    Set<String> changedGroupIds = new HashSet<>();
    for (RetestRecord retest : campaign.retests.values()) {
      if (retest.getVerdict() == Verdict.REPRODUCED) {
        GroupMember retested = GroupMember.fromRetest(state, retest);
        String groupId =
            state.getMembers(state.getCampaign(retested.finding())).getGroupId(retested);
        String successorId =
            GroupRules.isProvisional(groupId) && retest.findSuccessor(state).isPresent()
                ? classifiedIdsByKey.getOrDefault(retested.finding().getSightingKey(), groupId)
                : groupId;
        String classifiedId =
            retest
                .findSuccessor(state)
                .map(successor -> groupIds.get(new GroupMember(successor, false)))
                .orElse(successorId);
        failing.put(retested, retested.isCase() ? successorId : classifiedId);
        if (VerdictMatrix.TARGET_FAILURES.contains(retested.finding().upload.anomaly())
            && campaign.hasUnreportedBuild(state)) {
          // The key of a crash or hang is too coarse to tell an added one from an older one.
          changedGroupIds.add(groupId);
          changedGroupIds.add(classifiedId);
        }
        retest
            .findSuccessor(state)
            .ifPresent(
                successor -> groupIds.putIfAbsent(new GroupMember(successor, false), successorId));
      }
    }
    Map<String, String> idsByKey = chooseGroupsByKey(failing);
    for (GroupMember member : members) {
      String key = member.finding().upload.fingerprint().key();
      String groupId =
          idsByKey.get(
              idsByKey.containsKey(key)
                  ? key
                  : key.replaceFirst(Fingerprint.RACE_PREFIX + "\\w+:", ""));
      groupIds.computeIfAbsent(
          member,
          unused ->
              groupId == null || changedGroupIds.contains(groupId)
                  ? GroupRules.getGroupId(state, member)
                  : groupId);
    }
  }

  /** Returns the most frequent group id of each fingerprint key. */
  private static Map<String, String> chooseGroupsByKey(Map<GroupMember, String> idsByMember) {
    Map<String, Map<String, Integer>> countsByKey = new HashMap<>();
    idsByMember.forEach(
        (member, groupId) ->
            countsByKey
                .computeIfAbsent(member.finding().getSightingKey(), unused -> new TreeMap<>())
                .merge(groupId, 1, Integer::sum));
    Map<String, String> idsByKey = new HashMap<>();
    countsByKey.forEach(
        (key, counts) ->
            idsByKey.put(
                key, Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey()));
    return idsByKey;
  }
}
