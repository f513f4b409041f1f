package isofarm.coordinator.state;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.RetainedEdits;
import java.util.List;

/** Keeps the note and the muting that a group has through a finding when that is deleted. */
final class EditRetention {
  private EditRetention() {}

  static Command planDeletion(FarmState state, String findingId) {
    if (!state.findings.containsKey(findingId)) {
      return new Command.DeleteFinding(findingId);
    }
    String name = state.getCampaign(state.getFinding(findingId)).getCampaign().name();
    VerdictMatrix matrix = new VerdictMatrix(state, name);
    return new Command.DeleteFinding(
        findingId,
        true,
        GroupMember.listMembers(state, List.of(findingId)).stream()
            .filter(member -> matrix.findGroup(matrix.getGroupId(member)).isPresent())
            .map(member -> describeEdits(state, matrix, member))
            .toList());
  }

  static void applyEdits(FarmState state, RetainedEdits edits) {
    GroupRecord group = state.groups.get(edits.groupId());
    if (group == null) {
      return;
    }
    if (group.note.isEmpty()) {
      group.note = edits.note();
    }
    RetainedEdits.Muting muting = edits.muting();
    if (muting == null) {
      return;
    }
    if (group.muted == null && !GroupRules.isProvisional(group.id)) {
      GroupRecord source = state.getGroup(muting.sourceGroupId());
      group.muted = source.muted;
      group.mutedCampaignIndex = source.mutedCampaignIndex;
    }
    group.coveredCampaignIndex = muting.coveredCampaignIndex();
    muting.variantKeys().stream()
        .filter(key -> !group.coveredVariantKeys.contains(key))
        .forEachOrdered(group.coveredVariantKeys::add);
    group.editedFindingIds.addAll(muting.successorIds());
    group.mutedSuccessorIds.addAll(muting.successorIds());
  }

  private static RetainedEdits describeEdits(
      FarmState state, VerdictMatrix matrix, GroupMember member) {
    GroupHistory group = matrix.getGroup(member);
    CampaignRecord latest =
        group.listColumnsBackFrom(state.campaigns.get(state.campaigns.size() - 1)).stream()
            .filter(GroupHistory.Column::isFailing)
            .map(GroupHistory.Column::campaign)
            .findFirst()
            .orElse(state.getCampaign(member.finding()));
    GroupSuccession succession = new GroupSuccession(state, latest, matrix);
    return new RetainedEdits(
        group.id,
        succession.getNote(group),
        succession
            .findMuting(group)
            .filter(scope -> !scope.hasEnded(latest))
            .map(scope -> scope.describeScope(latest, listSuccessorIds(state, matrix, member)))
            .orElse(null));
  }

  /** Returns the unreduced reproductions of {@code member} that have evidence of the same bug. */
  private static List<String> listSuccessorIds(
      FarmState state, VerdictMatrix matrix, GroupMember member) {
    GroupRecord group = state.groups.get(matrix.getGroupId(member));
    if (group == null || !group.listMutedFindingIds().contains(member.finding().id)) {
      return List.of();
    }
    CampaignRecord owner = state.getCampaign(member.finding());
    return matrix.getRow(member, Integer.MAX_VALUE).retests().stream()
        .flatMap(retest -> retest.findSuccessor(state).stream())
        .filter(
            successor ->
                successor.hasRetestedReplies()
                    || state.getCampaign(successor).seemsUnchangedSince(owner))
        .map(successor -> successor.id)
        .toList();
  }
}
