package isofarm.verdict;

import isofarm.verdict.Coverage.Reason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether one waiver explains the native failures behind converted findings. The case of
 * such a finding shows only that a waived race can give its reads, and fails whether or not a build
 * has a second race. The evidence is therefore the native fuzzing of each build.
 *
 * <p>Native and sandboxed runs share the sample of a fingerprint. A race of the sandbox that stands
 * for native sightings says no more about them than a converted finding does.
 *
 * <p>See journal/bug-conversion-hides-race.md.
 */
final class ConversionRule {
  private final Waiver waiver;
  private final Predicate<FindingFacts> isListed;
  private final CampaignSequence campaigns;
  private final FindingIndex findings;
  private final LapseRule lapses;
  private final SightingComparison sightings;
  private final Map<String, Optional<Reason>> reasonsByKey = new HashMap<>();

  ConversionRule(
      Waiver waiver,
      Predicate<FindingFacts> isListed,
      CampaignSequence campaigns,
      FindingIndex findings,
      LapseRule lapses,
      SightingComparison sightings) {
    this.waiver = waiver;
    this.isListed = isListed;
    this.campaigns = campaigns;
    this.findings = findings;
    this.lapses = lapses;
    this.sightings = sightings;
  }

  /**
   * Returns why the waiver does not cover the cause of {@code finding}, if it has an unexplained
   * converted finding. That one may be a duplicate, which no later campaign retests.
   */
  Optional<Reason> findUncoveredReason(FindingFacts finding) {
    return finding.cause() == null
        ? Optional.empty()
        : reasonsByKey.computeIfAbsent(
            FindingIndex.formatKey(finding), unused -> computeUncoveredReason(finding));
  }

  private Optional<Reason> computeUncoveredReason(FindingFacts finding) {
    List<FindingHistory> nativeRaces =
        findings.listPeers(finding).stream()
            .filter(each -> standsForNativeFailure(each) && mayAffectTestedBuild(each))
            .toList();
    if (nativeRaces.isEmpty() || !canCompareNativeRuns()) {
      return Optional.empty();
    } else if (!hasWaivedNativeRace()
        && nativeRaces.stream()
            .anyMatch(each -> each.finding.isConverted() || isNewSighting(each))) {
      return Optional.of(Reason.NO_NATIVE_RACE);
    }
    return nativeRaces.stream().anyMatch(each -> sightings.exceedsNativeRate(each, waiver.build()))
        ? Optional.of(Reason.LOWER_NATIVE_RATE)
        : Optional.empty();
  }

  private static boolean standsForNativeFailure(FindingHistory history) {
    FindingFacts finding = history.finding;
    return finding.isConverted()
        || (finding.raceKind() != null
            && history.origin.nativeRuns().hasOnlyUnstoredSightings(finding.fingerprint()));
  }

  /**
   * Returns whether the waived build has native runs, and none sighted the fingerprint of {@code
   * history} or of a waived race. One race has several fingerprints.
   */
  private boolean isNewSighting(FindingHistory history) {
    return sightings.hasNativeRuns(waiver.build())
        && Stream.concat(
                Stream.of(history.finding),
                streamWaivedFindings().filter(each -> each.raceKind() != null))
            .noneMatch(each -> sightings.hasNativeSighting(waiver.build(), each.fingerprint()));
  }

  /** Like any failure that no replay decides, one since the waiver counts until it has lapsed. */
  private boolean mayAffectTestedBuild(FindingHistory converted) {
    CampaignFacts origin = converted.origin;
    CampaignFacts tested = campaigns.getTestedCampaign();
    return origin.build().equals(tested.build())
        || (!origin.build().equals(waiver.build())
            && waiver.firstFixIndex() <= origin.index()
            && origin.index() < tested.index()
            && !lapses.hasNativeFailureLapsed(converted));
  }

  /**
   * No user renews a reported waiver, and naming a baseline does not fuzz it, so a lack of native
   * runs would be permanent for those.
   */
  private boolean canCompareNativeRuns() {
    CampaignFacts tested = campaigns.getTestedCampaign();
    boolean isNamedBaseline = waiver.campaignIndex() == tested.index();
    return waiver.kind() != Waiver.Kind.REPORTED
        && !tested.build().equals(waiver.build())
        && (!isNamedBaseline || sightings.hasNativeRuns(waiver.build()));
  }

  private boolean hasWaivedNativeRace() {
    return streamWaivedFindings().anyMatch(FindingFacts::isConverted);
  }

  private Stream<FindingFacts> streamWaivedFindings() {
    return findings.listHistories().stream()
        .filter(each -> each.origin.build().equals(waiver.build()))
        .map(each -> each.finding)
        .filter(isListed);
  }
}
