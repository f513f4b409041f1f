package isofarm.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import isofarm.history.finding.CaseVerdict;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Limits a muting to what the user saw. It does not cover a bug that returns after an absence, or a
 * new kind of failure that the muted build may lack.
 */
final class MutingScope {
  private final FarmState state;
  private final GroupHistory group;
  private final GroupRecord muting;
  private final int mutedIndex;

  /** {@code muting} is the record of {@code group}, or of a provisional group that it replaced. */
  MutingScope(FarmState state, GroupHistory group, GroupRecord muting) {
    this.state = state;
    this.group = group;
    this.muting = muting;
    mutedIndex =
        requireNonNullElse(muting.mutedCampaignIndex, group.getFirstCampaign().header.index());
  }

  /**
   * Older columns may be pruned, so only the recent ones are examined. {@link RegroupingPolicy}
   * stores the end of a muting in the meantime.
   */
  boolean coversCampaign(CampaignRecord campaign) {
    if (GroupRules.isProvisional(group.id) && !coversUnreducedFindings(campaign)) {
      return false;
    }
    return group.listColumnsBackFrom(campaign).stream()
        .limit(ArchivePolicy.RECENT_CAMPAIGN_COUNT)
        .filter(column -> column.campaign().header.index() > mutedIndex && column.isFailing())
        .allMatch(this::coversFailure);
  }

  private boolean coversFailure(GroupHistory.Column column) {
    List<GroupHistory.Column> earlier =
        group.listColumnsBackFrom(column.campaign()).stream().skip(1).toList();
    CampaignRecord previous =
        earlier.stream()
            .filter(GroupHistory.Column::isFailing)
            .map(GroupHistory.Column::campaign)
            .findFirst()
            .orElse(state.campaigns.get(mutedIndex));
    boolean wasAbsent =
        earlier.isEmpty()
            ? hasDeletedAbsence()
            : earlier.stream().takeWhile(each -> !each.isFailing()).anyMatch(group::isGood);
    return !wasAbsent && !isAbsentSince(column, previous) && !hasUnseenVariant(column, previous);
  }

  private boolean hasDeletedAbsence() {
    return state.campaigns.stream()
        .skip(mutedIndex)
        .map(each -> each.grouping.deletedVerdicts.get(group.id))
        .anyMatch(verdict -> verdict != null && verdict != CaseVerdict.INCONCLUSIVE);
  }

  /** A baseline that is older than the {@code previous} failure says nothing about a return. */
  private boolean isAbsentSince(GroupHistory.Column column, CampaignRecord previous) {
    Backdating backdating = new Backdating(state, column.campaign());
    return column.campaign().getBaselineIndex() >= previous.header.index()
        && column.listFailingCases(state).stream().anyMatch(backdating::isAbsentOnBaseline);
  }

  /** The first cases of findings that were muted while pending have no variant to differ from. */
  private boolean hasUnseenVariant(GroupHistory.Column column, CampaignRecord previous) {
    List<GroupMember> seen = group.listMembers(column.campaign().header.index());
    if (column.campaign().seemsUnchangedSince(previous)
        || (!seen.isEmpty() && seen.stream().noneMatch(GroupMember::isCase))) {
      return false;
    }
    Set<List<Object>> seenKeys =
        seen.stream().map(MutingScope::getVariantKey).collect(Collectors.toSet());
    Backdating backdating = new Backdating(state, column.campaign());
    return column.members().stream()
        .filter(member -> member.isCase() && !seenKeys.contains(getVariantKey(member)))
        .anyMatch(member -> !backdating.failsOnBaseline(member));
  }

  private static List<Object> getVariantKey(GroupMember member) {
    return member
        .findCause()
        .map(cause -> List.<Object>of(cause.getPlainKey(), cause.variant()))
        .orElse(List.of());
  }

  /**
   * A provisional id stands for a type of failure, so it also collects the findings of later bugs.
   */
  private boolean coversUnreducedFindings(CampaignRecord campaign) {
    if (campaign.header.index() <= mutedIndex
        || campaign.seemsUnchangedSince(state.campaigns.get(mutedIndex))) {
      return true;
    }
    GroupHistory.Column column = group.getColumn(campaign);
    Set<String> seenKeys =
        Stream.concat(
                muting.editedFindingIds.stream()
                    .flatMap(id -> Stream.ofNullable(state.findings.get(id))),
                column.retests().stream().flatMap(retest -> retest.findSuccessor(state).stream()))
            .map(finding -> finding.upload.fingerprint().key())
            .collect(Collectors.toSet());
    return column.members().stream()
        .allMatch(member -> seenKeys.contains(member.finding().upload.fingerprint().key()));
  }
}
