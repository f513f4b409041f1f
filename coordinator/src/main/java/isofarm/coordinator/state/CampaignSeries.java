package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.coordinator.command.WaiverRecord;
import isofarm.verdict.BuildId;
import isofarm.verdict.ReplayOutcome;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The campaigns of one name, with their findings, evidence and groups. It is derived from the
 * stored facts, and no rule that applies a command reads it.
 */
final class CampaignSeries {
  final FarmState state;
  final List<CampaignRecord> campaigns;
  final EvidenceTable evidence;
  final MatchTable matches;

  private final Map<String, GroupMember> membersById = new LinkedHashMap<>();
  private final Map<String, FindingRecord> successorsById = new HashMap<>();
  final GroupIndex groups = new GroupIndex();

  /** The groups as they would be without the merges of {@link GroupMergePolicy}. */
  final GroupIndex unmatchedGroups = new GroupIndex();

  private final Map<CampaignRecord, CampaignGate> gates = new HashMap<>();

  CampaignSeries(FarmState state, String name) {
    this.state = state;
    campaigns = state.listCampaigns(name);
    evidence = new EvidenceTable(state, campaigns);
    matches = new MatchTable(campaigns);
    for (CampaignRecord campaign : campaigns) {
      for (GroupMember member : GroupMember.listMembers(state, campaign.findingIds)) {
        membersById.put(member.getId(), member);
        if (member.finding().predecessorId != null) {
          successorsById.put(member.finding().predecessorId, member.finding());
        }
      }
    }
    for (GroupMember member : membersById.values()) {
      String groupId = GroupRules.getUnmatchedGroupId(state, findRepresentative(member));
      unmatchedGroups.addMember(member, groupId);
      groups.addMember(member, GroupRules.resolveMerges(state, groupId));
    }
  }

  CampaignGate getGate(CampaignRecord campaign) {
    return gates.computeIfAbsent(campaign, unused -> new CampaignGate(this, campaign));
  }

  /** Returns whether the seeds since an evaluation have changed the result of its rate tests. */
  boolean hasOutdatedRate() {
    return gates.values().stream()
        .anyMatch(
            each ->
                each.gate.hasOutdatedRate(
                    index -> state.campaigns.get(index).counters.statistics.committedCount(),
                    index -> state.campaigns.get(index).sightings.runCounts));
  }

  /** Returns the findings and masked cases, oldest first. */
  Collection<GroupMember> listMembers() {
    return membersById.values();
  }

  /** Returns the members of a group, oldest first. */
  List<GroupMember> listMembers(String groupId) {
    return groups.listMembers(groupId);
  }

  Set<String> listGroupIds() {
    return groups.listGroupIds();
  }

  GroupMember getMember(String id) {
    return requireNonNull(membersById.get(id));
  }

  String getGroupId(GroupMember member) {
    return groups.getGroupId(member);
  }

  CampaignRecord getCampaign(GroupMember member) {
    return state.getCampaign(member.finding());
  }

  /** Returns the finding that holds a later campaign's reproduction of a pending one. */
  Optional<FindingRecord> findSuccessor(GroupMember member) {
    return findSuccessor(member.getId());
  }

  Optional<FindingRecord> findSuccessor(String memberId) {
    return Optional.ofNullable(successorsById.get(memberId));
  }

  /** A successor that 1-minimality has turned into another bug keeps its own in the masked case. */
  Optional<String> findSuccessorId(String memberId) {
    return findSuccessor(memberId)
        .map(successor -> new GroupMember(successor, successor.retained != null).getId());
  }

  boolean isDeleted(String memberId) {
    return !membersById.containsKey(memberId);
  }

  List<String> listIdsWithDeleted(String groupId) {
    return Stream.concat(
            listMembers(groupId).stream().map(GroupMember::getId),
            campaigns.stream()
                .flatMap(each -> each.deletedFindings.stream())
                .filter(
                    deleted -> GroupRules.resolveMerges(state, deleted.groupId()).equals(groupId))
                .map(deleted -> deleted.facts().id()))
        .toList();
  }

  /** Returns whether a case of the member's own campaign stands for it. */
  boolean isDuplicate(GroupMember member) {
    return !member.isCase()
        && (member.finding().retired
            || state.getShrinkBacklog(getCampaign(member)).isDuplicate(member.finding()));
  }

  List<WaiverRecord> listWaivers() {
    Set<String> ids = campaigns.stream().map(CampaignRecord::getId).collect(Collectors.toSet());
    return state.waivers.stream().filter(waiver -> ids.contains(waiver.campaignId())).toList();
  }

  /**
   * Returns the member that names the group of {@code member}. A long history can also fail through
   * a bug that a later build has added, so an unreduced finding follows its reduced reproduction
   * only if that fails on the finding's own build.
   */
  private GroupMember findRepresentative(GroupMember member) {
    if (member.findCause().isPresent() || member.finding().assignedGroupId != null) {
      return member;
    }
    return findReducedSuccessor(member)
        .filter(later -> isBugOf(later, getCampaign(member)))
        .orElse(member);
  }

  /**
   * If the build of {@code origin} cannot be compared, equal replies are the remaining evidence.
   */
  private boolean isBugOf(GroupMember later, CampaignRecord origin) {
    BuildId build = origin.getBuildId();
    List<ReplayOutcome> outcomes =
        evidence.listRows(later).stream()
            .filter(row -> row.build().equals(build))
            .map(row -> row.replay().outcome())
            .toList();
    boolean isIncomparable =
        (origin.findBundleHash() == null || !outcomes.isEmpty())
            && outcomes.stream().allMatch(ReplayOutcome.UNUSABLE::equals);
    return evidence.listFailingBuilds(later).contains(build)
        || (isIncomparable && later.finding().hasRetestedReplies());
  }

  private Optional<GroupMember> findReducedSuccessor(GroupMember member) {
    return findSuccessor(member)
        .map(successor -> new GroupMember(successor, successor.retained != null))
        .map(
            later ->
                later.findCause().isPresent() ? later : findReducedSuccessor(later).orElse(later));
  }
}
