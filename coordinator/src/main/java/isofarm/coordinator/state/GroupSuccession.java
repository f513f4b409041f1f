package isofarm.coordinator.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Which groups of one campaign's report take over the links, notes and muting of earlier ones. */
final class GroupSuccession {
  private final FarmState state;
  private final CampaignRecord campaign;
  private final VerdictMatrix matrix;

  /** By the id of a group that has lost all its findings, the group of the first of them. */
  private final Map<String, String> successorIds = new HashMap<>();

  /** By group id, the provisional groups that were edited while they held one of its findings. */
  private final Map<String, Set<GroupRecord>> editedPredecessors = new HashMap<>();

  GroupSuccession(FarmState state, CampaignRecord campaign, VerdictMatrix matrix) {
    this.state = state;
    this.campaign = campaign;
    this.matrix = matrix;
    findSuccessors();
    findEditedPredecessors();
  }

  List<String> listFormerIds(GroupHistory group) {
    Stream<String> mergedIds =
        state.groups.values().stream()
            .filter(other -> other.mergedInto != null)
            .map(other -> other.id)
            .filter(id -> GroupRules.resolveMerges(state, id).equals(group.id));
    Stream<String> editedIds =
        editedPredecessors.getOrDefault(group.id, Set.of()).stream().map(edited -> edited.id);
    return Stream.of(mergedIds, editedIds, group.formerIds.stream())
        .flatMap(ids -> ids)
        .distinct()
        .sorted()
        .toList();
  }

  List<String> listEmptiedIds(GroupHistory group) {
    return successorIds.keySet().stream()
        .filter(id -> group.id.equals(successorIds.get(id)))
        .sorted()
        .toList();
  }

  boolean isMuted(GroupHistory group) {
    return findMuting(group).filter(scope -> scope.coversCampaign(campaign)).isPresent();
  }

  Optional<MutingScope> findMuting(GroupHistory group) {
    return streamRecords(group, /* onlyReplaced= */ true)
        .filter(each -> each.muted != null)
        .filter(each -> each.id.equals(group.id) || holdsFinding(group, each.listMutedFindingIds()))
        .findFirst()
        .filter(each -> Boolean.TRUE.equals(each.muted))
        .map(each -> new MutingScope(state, group, each));
  }

  String getNote(GroupHistory group) {
    return streamRecords(group, /* onlyReplaced= */ false)
        .map(each -> each.note)
        .filter(note -> !note.isEmpty())
        .findFirst()
        .orElse("");
  }

  /**
   * A finding passes through a provisional group, and through the default group of its first cause.
   */
  private void findSuccessors() {
    Set<String> anomalies = new HashSet<>();
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      String groupId = matrix.getGroupId(new GroupMember(finding, finding.retained != null));
      if (anomalies.add(finding.upload.anomaly())) {
        successorIds.put(
            GroupRules.computeProvisionalId(campaign, finding.upload.anomaly()), groupId);
      }
      if (finding.cause != null && !finding.cause.key().isEmpty()) {
        successorIds.putIfAbsent(
            GroupRules.getDefaultGroupId(state, campaign, finding.cause), groupId);
      }
    }
    successorIds
        .keySet()
        .removeIf(
            id ->
                matrix
                    .findGroup(GroupRules.resolveMerges(state, id))
                    .filter(group -> group.hasColumn(campaign))
                    .isPresent());
  }

  private void findEditedPredecessors() {
    for (GroupRecord edited : state.groups.values()) {
      if (edited.campaignName.equals(campaign.getCampaign().name())) {
        edited.editedFindingIds.stream()
            .map(state.findings::get)
            .filter(finding -> finding != null && finding.cause != null)
            .forEach(
                finding ->
                    editedPredecessors
                        .computeIfAbsent(
                            matrix.getGroupId(finding), unused -> new LinkedHashSet<>())
                        .add(edited));
      }
    }
  }

  /**
   * Returns the records from which a group takes its note and muting, its own first.
   *
   * @param onlyReplaced whether to omit a provisional group that only added findings to an older
   *     group
   */
  private Stream<GroupRecord> streamRecords(GroupHistory group, boolean onlyReplaced) {
    List<String> firstFindingIds = group.getFirstCampaign().findingIds;
    return Stream.concat(
        Stream.concat(Stream.of(group.id), group.formerIds.stream())
            .map(state.groups::get)
            .filter(Objects::nonNull)
            .filter(each -> each.id.equals(group.id) || holdsFinding(group, each.editedFindingIds)),
        editedPredecessors.getOrDefault(group.id, Set.of()).stream()
            .filter(
                edited ->
                    !onlyReplaced
                        || firstFindingIds.stream().anyMatch(edited.editedFindingIds::contains)));
  }

  /** {@code findingIds} is empty for an edit of a group with a cause, which always passes on. */
  private boolean holdsFinding(GroupHistory group, Collection<String> findingIds) {
    return findingIds.isEmpty()
        || findingIds.stream()
            .map(state.findings::get)
            .anyMatch(finding -> finding != null && matrix.getGroupId(finding).equals(group.id));
  }
}
