package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.verdict.ReplayOutcome;
import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Format4Conversion} that turns one name's baseline, last verdict and mutings
 * into waivers. It needs the converted rows.
 */
final class Format4Waivers {
  static final String UNSTORED_MUTING_NOTE =
      "The upgrade ended the muting, because the muted build was not stored. Mute the group again.";

  private final FarmState state;
  private final List<CampaignRecord> campaigns;
  private final int entryFormat;
  private final List<GroupMember> members = new ArrayList<>();

  Format4Waivers(FarmState state, List<CampaignRecord> campaigns, int entryFormat) {
    this.entryFormat = entryFormat;
    this.state = state;
    this.campaigns = campaigns;
    campaigns.forEach(each -> members.addAll(GroupMember.listMembers(state, each.findingIds)));
  }

  /** Returns the members that {@code campaign} found, or that one of its retests reproduced. */
  static Set<String> listFailingIds(FarmState state, CampaignRecord campaign) {
    return Stream.concat(
            GroupMember.listMembers(state, campaign.findingIds).stream()
                .filter(
                    member ->
                        campaign.findDelivery().isEmpty() || campaign.hasReported(member.finding()))
                .map(GroupMember::getId),
            listRetestedIds(campaign, ReplayOutcome.REPRODUCED).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  void writeWaivers() {
    acceptBaseline();
    findLast(campaign -> campaign.hasReportedWaiver).ifPresent(this::reportVerdict);
    String name = campaigns.get(0).getCampaign().name();
    List<GroupRecord> groups =
        state.groups.values().stream().filter(group -> group.campaignName.equals(name)).toList();
    groups.stream().filter(group -> group.mergedInto == null).forEach(this::convertEdits);
    for (GroupRecord group : groups) {
      group.muted = null;
      group.mutedCampaignIndex = null;
      group.mutedSuccessorIds.clear();
    }
  }

  /**
   * Accepts the baseline of the last campaign, and not that campaign's build, which it may have
   * rejected. Without that baseline, it accepts the last stored build that has added no bug.
   */
  private void acceptBaseline() {
    findLast(campaign -> campaign.startedAt != null && campaign.findNamedBaselineId().isEmpty())
        .filter(campaign -> campaign.getBaselineIndex() >= 0)
        .map(campaign -> state.campaigns.get(campaign.getBaselineIndex()))
        .filter(state::hasStoredBuild)
        .or(
            () ->
                findLast(
                    campaign ->
                        campaign.state == CampaignState.FINISHED
                            && campaign.isComplete
                            && campaign.findNamedBaselineId().isEmpty()
                            && state.hasStoredBuild(campaign)
                            && !mayHaveAddedBug(campaign)))
        .ifPresent(accepted -> addWaiver(Waiver.Kind.ACCEPTED, accepted, null, List.of()));
  }

  /** The first verdict on a bundle had nothing to compare with, so format 4 rejected none. */
  private boolean mayHaveAddedBug(CampaignRecord campaign) {
    List<ReplayOutcome> outcomes =
        campaign.replays.stream()
            .filter(row -> row.comparison() != null)
            .map(ReplayRecord::outcome)
            .distinct()
            .toList();
    return !listFailingIds(state, campaign).isEmpty()
        && !outcomes.equals(List.of(ReplayOutcome.REPRODUCED))
        && campaigns.stream()
            .anyMatch(each -> each.findBundleHash() != null && each.wasDeliveredBefore(campaign));
  }

  private void reportVerdict(CampaignRecord campaign) {
    Set<String> failingIds = listFailingIds(state, campaign);
    if (!failingIds.isEmpty()) {
      addWaiver(Waiver.Kind.REPORTED, campaign, null, List.copyOf(failingIds));
    }
  }

  private void convertEdits(GroupRecord group) {
    List<GroupMember> own = listMembers(group.id);
    if (!GroupRules.isProvisional(group.id)) {
      if (Boolean.TRUE.equals(group.muted)) {
        convertMuting(group, group, own, own);
      }
      return;
    }
    Set<String> mutedIds = Set.copyOf(group.listMutedFindingIds());
    List<GroupMember> muted =
        members.stream()
            .filter(
                member ->
                    Boolean.TRUE.equals(group.muted) && mutedIds.contains(member.finding().id))
            .toList();
    for (GroupMember member : members) {
      if (!group.note.isEmpty() && group.editedFindingIds.contains(member.finding().id)) {
        findHeir(member)
            .ifPresent(
                heir -> GroupRules.inheritNote(state, new Command.InheritNote(group.id, heir.id)));
      }
    }
    Map<GroupRecord, List<GroupMember>> mutedByHeir = new LinkedHashMap<>();
    for (GroupMember member : muted) {
      mutedByHeir
          .computeIfAbsent(findHeir(member).orElse(group), unused -> new ArrayList<>())
          .add(member);
    }
    mutedByHeir.forEach(
        (heir, sources) -> {
          List<GroupMember> listed = heir.equals(group) ? sources : listMembers(heir.id);
          // A group that is older than the muted findings has never inherited their muting.
          if (heir.equals(group)
              || (heir.muted == null && getIndex(listed.get(0)) >= getIndex(sources.get(0)))) {
            convertMuting(
                group, heir, Stream.concat(sources.stream(), listed.stream()).toList(), listed);
          }
        });
  }

  /** Returns the group with a cause that the finding, or its last reproduction, has joined. */
  private Optional<GroupRecord> findHeir(GroupMember member) {
    String groupId = GroupRules.getGroupId(state, member);
    return GroupRules.isProvisional(groupId)
        ? members.stream()
            .filter(each -> member.finding().id.equals(each.finding().predecessorId))
            .findFirst()
            .flatMap(
                successor ->
                    findHeir(
                        new GroupMember(successor.finding(), successor.finding().retained != null)))
        : Optional.of(state.getGroup(groupId));
  }

  /**
   * Waives the muted build, or else the oldest stored one that failed before any passed. The gate
   * decides from the rows whether the muting has ended since.
   *
   * @param source the group that the user muted
   * @param evidence the members whose failures show which builds the muting covered
   */
  private void convertMuting(
      GroupRecord source,
      GroupRecord target,
      List<GroupMember> evidence,
      List<GroupMember> listed) {
    Set<String> ids = evidence.stream().map(GroupMember::getId).collect(Collectors.toSet());
    Predicate<CampaignRecord> isFailing =
        campaign ->
            evidence.stream().anyMatch(member -> getIndex(member) == campaign.header.index())
                || !Collections.disjoint(ids, listRetestedIds(campaign, ReplayOutcome.REPRODUCED));
    // Formats 1 to 3 did not record the campaign. The user has not seen a running one's verdict.
    int mutedIndex =
        source.mutedCampaignIndex != null
            ? source.mutedCampaignIndex
            : findLast(isFailing.and(campaign -> campaign.state.hasEnded()))
                .map(campaign -> campaign.header.index())
                .orElse(Integer.MAX_VALUE);
    // No failure up to mutedIndex remains if its findings were deleted. Format 5 ended that muting.
    int startIndex =
        findLast(isFailing.and(campaign -> campaign.header.index() <= mutedIndex))
            .map(campaign -> campaign.header.index())
            .orElse(entryFormat < 6 ? Integer.MAX_VALUE : mutedIndex);
    for (CampaignRecord campaign : campaigns) {
      if (campaign.header.index() < startIndex) {
        continue;
      }
      if (!isFailing.test(campaign)) {
        if (!Collections.disjoint(ids, listRetestedIds(campaign, ReplayOutcome.ABSENT))) {
          return;
        }
      } else if (state.hasStoredBuild(campaign)) {
        addWaiver(Waiver.Kind.MUTED, campaign, target.id, selectKeyExamples(listed));
        return;
      }
    }
    if (!listed.isEmpty()) {
      target.note = (target.note + "\n" + UNSTORED_MUTING_NOTE).strip();
    }
  }

  /** A listed finding stays in memory, so one finding stands for each key and fingerprint. */
  private List<String> selectKeyExamples(List<GroupMember> listed) {
    Set<List<Object>> keys = new HashSet<>();
    return listed.stream()
        .filter(
            member -> keys.add(List.of(member.getVariantKey(), member.finding().getSightingKey())))
        .map(GroupMember::getId)
        .toList();
  }

  private static Set<String> listRetestedIds(CampaignRecord campaign, ReplayOutcome outcome) {
    return campaign.replays.stream()
        .filter(row -> row.isRetest() && row.outcome() == outcome)
        .map(ReplayRecord::memberId)
        .collect(Collectors.toSet());
  }

  private List<GroupMember> listMembers(String groupId) {
    return members.stream()
        .filter(each -> GroupRules.getGroupId(state, each).equals(groupId))
        .toList();
  }

  private int getIndex(GroupMember member) {
    return state.getCampaign(member.finding()).header.index();
  }

  private Optional<CampaignRecord> findLast(Predicate<CampaignRecord> condition) {
    return campaigns.stream().filter(condition).reduce((earlier, later) -> later);
  }

  private void addWaiver(
      Waiver.Kind kind, CampaignRecord campaign, @Nullable String groupId, List<String> memberIds) {
    WaiverRules.addWaiver(state, new WaiverRecord(kind, campaign.getId(), groupId, memberIds));
  }
}
