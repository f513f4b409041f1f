package isofarm.coordinator.state;

import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the reports of the campaigns that ended before format 5. Those campaigns did not replay
 * their failures on the reported and muted builds, and each had a baseline of its own.
 */
final class ConvertedVerdicts {
  private ConvertedVerdicts() {}

  /** Returns {@code waivers} with those that let a listed key suffice for {@code tested}. */
  static List<Waiver> adaptWaivers(
      CampaignSeries series, CampaignRecord tested, List<Waiver> waivers) {
    List<Waiver> adapted = new ArrayList<>();
    for (Waiver waiver : waivers) {
      if (waiver.kind() != Waiver.Kind.ACCEPTED) {
        adapted.add(waiver);
      }
      if (waiver.kind() == Waiver.Kind.MUTED) {
        adapted.add(
            new Waiver(
                waiver.kind(), tested.getBuildId(), waiver.campaignIndex(), waiver.findingIds()));
      }
    }
    for (CampaignRecord earlier : series.campaigns) {
      if (earlier.header.index() < tested.header.index() && earlier.wasDeliveredBefore(tested)) {
        adapted.add(
            new Waiver(
                Waiver.Kind.REPORTED,
                tested.getBuildId(),
                earlier.header.index(),
                List.copyOf(Format4Waivers.listFailingIds(series.state, earlier))));
      }
    }
    if (tested.baselineId != null) {
      adapted.add(
          new Waiver(
              Waiver.Kind.ACCEPTED,
              series.evidence.getBuild(tested.baselineId),
              tested.getBaselineIndex() < 0 ? tested.header.index() : tested.getBaselineIndex(),
              List.of()));
    }
    return adapted;
  }

  /** A listed case without a present cause key gets it from its reproduction. */
  static List<String> addClassifiedIds(CampaignSeries series, List<String> memberIds) {
    Stream<String> successorIds =
        memberIds.stream()
            .flatMap(id -> Stream.ofNullable(series.state.findings.get(id)))
            .filter(FindingRecord::hasUnclassifiedCase)
            .flatMap(finding -> series.findSuccessor(finding.id).stream())
            .map(successor -> successor.id);
    return Stream.concat(memberIds.stream(), successorIds).toList();
  }
}
