package isofarm.coordinator.state;

import isofarm.api.work.Verdict;
import isofarm.history.finding.Cause;
import java.util.List;
import java.util.stream.Stream;

/** Finds the variants of an older group that may be a bug which a changed build has added. */
final class VariantEvidence {
  private VariantEvidence() {}

  /**
   * Returns whether {@code group} fails in {@code campaign} with a variant that neither a baseline
   * nor a reported variant explains. A build that an earlier campaign reported has added no bug.
   */
  static boolean hasUnverifiedVariant(
      FarmState state, GroupHistory group, CampaignRecord campaign) {
    if (campaign.hasUsableBaseline() || !campaign.hasUnreportedBuild(state)) {
      return false;
    }
    List<Cause> reportedCauses =
        group.listColumnsBackFrom(campaign).stream()
            .skip(1)
            .filter(column -> column.campaign().wasDeliveredBefore(campaign))
            .flatMap(column -> streamFailingCauses(state, column))
            .distinct()
            .toList();
    return !reportedCauses.isEmpty()
        && streamFailingCauses(state, group.getColumn(campaign))
            .anyMatch(
                cause -> reportedCauses.stream().noneMatch(each -> containsVariant(cause, each)));
  }

  private static Stream<Cause> streamFailingCauses(FarmState state, GroupHistory.Column column) {
    Stream<GroupMember> reproduced =
        column.retests().stream()
            .filter(retest -> retest.getVerdict() == Verdict.REPRODUCED)
            .map(retest -> GroupMember.fromRetest(state, retest));
    return Stream.concat(column.members().stream(), reproduced)
        .filter(member -> !member.finding().hasUnclassifiedCase())
        .flatMap(member -> member.findCause().stream());
  }

  /**
   * Returns whether {@code cause} has the symptom, the replaced read and every condition of {@code
   * known}. A variant has the form {@code stale-read/scan+task:gc+abort/replaced-scan}.
   */
  private static boolean containsVariant(Cause cause, Cause known) {
    List<String> parts = splitVariant(cause);
    List<String> knownParts = splitVariant(known);
    return parts.containsAll(knownParts)
        && parts.stream().allMatch(part -> part.startsWith("+") || knownParts.contains(part));
  }

  /** Omits a verb that only occurs in the proof, since the failure does not need it. */
  private static List<String> splitVariant(Cause cause) {
    return Stream.of(cause.variant().split("(?=[+/])", -1))
        .filter(part -> !part.startsWith("/") || part.startsWith("/replaced-"))
        .toList();
  }
}
