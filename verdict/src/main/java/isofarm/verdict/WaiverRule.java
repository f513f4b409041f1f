package isofarm.verdict;

import isofarm.verdict.Coverage.Reason;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides whether one waiver covers a finding. */
final class WaiverRule {
  // Equal rates exceed these z-scores with probabilities of about 3e-7 and 1e-3.
  private static final double DECISIVE_SCORE = 5;
  private static final double SUSPICIOUS_SCORE = 3.1;

  // Series from different machines are pooled, and their speed changes the rate of a race.
  private static final double RATE_FACTOR = 2;
  private static final double TIMING_RATE_FACTOR = 10;

  final Waiver waiver;
  private final CampaignSequence campaigns;
  private final FindingIndex findings;
  private final LapseRule lapses;
  private final int startPosition;
  private final List<FindingHistory> listedFindings;
  private final Set<String> listedKeys = new HashSet<>();
  private final Set<String> listedFingerprints = new HashSet<>();
  private final Set<String> listedAnomalies = new HashSet<>();
  private final Map<List<String>, Boolean> hasEndedByKey = new HashMap<>();
  private final Map<String, Boolean> hasUnreliableSighting = new HashMap<>();

  WaiverRule(Waiver waiver, CampaignSequence campaigns, FindingIndex findings, LapseRule lapses) {
    this.waiver = waiver;
    this.campaigns = campaigns;
    this.findings = findings;
    this.lapses = lapses;
    startPosition = campaigns.getPosition(waiver.campaignIndex()) + 1;
    listedFindings =
        waiver.findingIds().stream().flatMap(id -> findings.findHistory(id).stream()).toList();
    for (FindingHistory listed : listedFindings) {
      listedKeys.add(FindingIndex.formatKey(listed.finding));
      listedFingerprints.add(listed.finding.fingerprint());
      listedAnomalies.add(listed.finding.anomaly());
    }
  }

  Coverage decideCoverage(FindingHistory history) {
    Optional<FindingHistory> successor = findings.findSuccessor(history);
    boolean isListed =
        listsKey(history.finding) || successor.filter(each -> listsKey(each.finding)).isPresent();
    boolean mayGetListedKey =
        successor.orElse(history).finding.cause() == null
            && listedAnomalies.contains(history.finding.anomaly());
    if (!isListed && !mayGetListedKey) {
      return Coverage.NONE;
    }
    if (hasEnded(history)) {
      return new Coverage(Reason.ENDED, waiver);
    }
    Coverage coverage = new Coverage(compareBuilds(history), waiver);
    if (isListed || !coverage.isCovered()) {
      return coverage;
    }
    return coverage.reason() == Reason.SAME_FAILURE && history.hasReplayed()
        ? new Coverage(Reason.NEEDS_REDUCTION, waiver)
        : Coverage.NONE;
  }

  /** Returns whether the waiver can still cover a failure, so that its build must stay stored. */
  boolean isLive() {
    return waiver.kind() == Waiver.Kind.ACCEPTED
        || listedFindings.stream().anyMatch(listed -> !hasKeyEnded(listed.finding));
  }

  private boolean listsKey(FindingFacts finding) {
    return waiver.kind() == Waiver.Kind.ACCEPTED
        || (finding.cause() == null
            ? listedFingerprints.contains(finding.fingerprint())
            : listedKeys.contains(FindingIndex.formatKey(finding))
                || listedKeys.contains(FindingIndex.formatFingerprintKey(finding)));
  }

  private Reason compareBuilds(FindingHistory history) {
    return switch (history.getEvidence(waiver.build()).outcome()) {
      case REPRODUCED -> compareRates(history);
      case ABSENT, ALLOWED, UNSUPPORTED -> Reason.NOT_ON_BUILD;
      // A schedule that is not reduced also meets the other bugs of the waived build.
      case OTHER_FAILURE ->
          history.finding.cause() == null ? Reason.NEEDS_REDUCTION : Reason.NOT_ON_BUILD;
      case UNDECIDABLE -> wasSighted(history) ? Reason.SAME_FINGERPRINT : Reason.NOT_SIGHTED;
      // No user renews a reported waiver, so one whose build does not start must give way.
      case UNUSABLE ->
          waiver.kind() == Waiver.Kind.REPORTED
                  && history.streamOwnReplays(waiver.build()).findAny().isPresent()
              ? Reason.NOT_ON_BUILD
              : Reason.NEEDS_REPLAY;
    };
  }

  private Reason compareRates(FindingHistory history) {
    Evidence tested = history.getTestedEvidence();
    Evidence waived = history.getEvidence(waiver.build());
    double factor = history.finding.dependsOnTiming() ? TIMING_RATE_FACTOR : RATE_FACTOR;
    double score =
        tested.getHitRate() < factor * waived.getHitRate() ? 0 : tested.computeExcessScore(waived);
    if (score >= DECISIVE_SCORE) {
      return Reason.LOWER_RATE;
    }
    // The counts of the waived build sufficed for an earlier build, and may not for this one.
    return score >= SUSPICIOUS_SCORE
            && history
                .streamOwnReplays(waiver.build())
                .allMatch(replay -> replay.outcome() == ReplayOutcome.UNUSABLE)
        ? Reason.NEEDS_REPLAY
        : Reason.SAME_FAILURE;
  }

  /** A bug whose findings all replay reliably does not explain one that does not replay. */
  private boolean wasSighted(FindingHistory history) {
    String fingerprint = history.finding.fingerprint();
    if (history.finding.dependsOnTiming()
        && campaigns.getPositions(waiver.build()).stream()
            .mapToObj(campaigns::getCampaign)
            .anyMatch(campaign -> campaign.sightingRunCounts().containsKey(fingerprint))) {
      return true;
    }
    return hasUnreliableSighting.computeIfAbsent(
        fingerprint,
        unused ->
            findings.listByFingerprint(fingerprint).stream()
                .anyMatch(
                    each -> each.origin.build().equals(waiver.build()) && !each.isReliable()));
  }

  /** One absence of an unreliable schedule may be chance, so only its key can end the waiver. */
  private boolean hasEnded(FindingHistory history) {
    return (isInRange(history.absentPositions) && history.isReliable())
        || hasKeyEnded(history.finding);
  }

  private boolean hasKeyEnded(FindingFacts finding) {
    return hasEndedByKey.computeIfAbsent(
        List.of(FindingIndex.formatKey(finding), finding.fingerprint()),
        unused ->
            isInRange(
                lapses.listPassingPositions(
                    findings.listPeers(finding).stream().filter(this::isOnWaivedBuild).toList())));
  }

  private boolean isOnWaivedBuild(FindingHistory history) {
    ReplayOutcome outcome = history.getEvidence(waiver.build()).outcome();
    return outcome == ReplayOutcome.REPRODUCED
        || (outcome == ReplayOutcome.UNDECIDABLE && wasSighted(history));
  }

  /** Returns whether one of {@code positions} is between the waiver and the tested campaign. */
  private boolean isInRange(BitSet positions) {
    int position = positions.nextSetBit(startPosition);
    return 0 <= position && position < campaigns.getTestedPosition();
  }
}
