package isofarm.verdict;

import static java.util.Objects.requireNonNull;

import isofarm.verdict.Coverage.Reason;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether one waiver covers a finding. */
final class WaiverRule {
  // A night compares about 100 rates, so equal builds differ decisively once in 1,000 nights.
  static final double DECISIVE_PROBABILITY = 1e-5;
  private static final double SUSPICIOUS_PROBABILITY = 1e-2;

  /** Fewer runs on the waived build cannot show a rate below that of a reliable case. */
  private static final int MINIMUM_RUN_COUNT = 8;

  // Series from different machines are pooled, and their speed changes the rate of a race.
  // The factors apply to estimates, so a doubled rate would often stay below a factor of 2.
  private static final double RATE_FACTOR = 1.5;
  static final double TIMING_RATE_FACTOR = 10;

  final Waiver waiver;
  private final CampaignSequence campaigns;
  private final FindingIndex findings;
  private final LapseRule lapses;
  private final SightingComparison sightings;
  private final RaceMatches matches;
  private final ConversionRule conversions;
  private final BitSet laterPositions = new BitSet();
  private final List<FindingHistory> listedFindings;
  private final Set<String> listedKeys = new HashSet<>();
  private final Set<String> successorKeys = new HashSet<>();
  private final Set<String> listedFingerprints = new HashSet<>();
  private final Set<String> listedAnomalies = new HashSet<>();

  /** By cause, one finding of each muted cause that no build has fixed. */
  private final Map<String, FindingFacts> mutedCauses = new TreeMap<>();

  private final Map<String, List<MissingMatch>> experimentsByCause = new HashMap<>();
  private final Map<List<String>, BitSet> passingPositionsByKey = new HashMap<>();
  private final Map<List<Object>, Boolean> hasUnreliableSighting = new HashMap<>();
  private final Map<String, Boolean> awaitsCauseByFingerprint = new HashMap<>();

  WaiverRule(
      Waiver waiver,
      CampaignSequence campaigns,
      FindingIndex findings,
      LapseRule lapses,
      SightingComparison sightings,
      RaceMatches matches) {
    this.matches = matches;
    this.sightings = sightings;
    this.waiver = waiver;
    this.campaigns = campaigns;
    this.findings = findings;
    this.lapses = waiver.kind() == Waiver.Kind.REPORTED ? lapses : lapses.getStrictRule();
    conversions =
        new ConversionRule(waiver, this::listsOwnKey, campaigns, findings, lapses, sightings);
    IntStream.rangeClosed(0, campaigns.getTestedPosition())
        .filter(position -> campaigns.getCampaign(position).index() >= waiver.firstFixIndex())
        .forEach(laterPositions::set);
    laterPositions.andNot(campaigns.getPositions(campaigns.getTestedCampaign().build()));
    listedFindings = listFindings();
    for (FindingHistory listed : listedFindings) {
      listedKeys.add(FindingIndex.formatKey(listed.finding));
      OutdatedKeys.streamSuccessors(listed, findings).forEach(successorKeys::add);
      listedFingerprints.add(listed.finding.fingerprint());
      listedAnomalies.add(listed.finding.anomaly());
      String cause = listed.finding.cause();
      if (waiver.kind() == Waiver.Kind.MUTED && cause != null && !hasKeyEnded(listed)) {
        mutedCauses.putIfAbsent(cause, listed.finding);
      }
    }
  }

  /**
   * An unreduced finding stands for the cause of its successor, unless the long history has then
   * failed through a bug with another fingerprint, or through one that the user has left unmuted.
   */
  private List<FindingHistory> listFindings() {
    List<FindingHistory> listed = new ArrayList<>();
    for (String id : waiver.findingIds()) {
      findings
          .findHistory(id)
          .ifPresent(
              history -> {
                listed.add(history);
                findings
                    .findSuccessor(history)
                    .filter(unused -> history.finding.cause() == null)
                    .filter(
                        each -> each.finding.fingerprint().equals(history.finding.fingerprint()))
                    .filter(each -> !wasLeftUnmuted(each.finding))
                    .ifPresent(listed::add);
              });
    }
    return listed;
  }

  Coverage decideCoverage(FindingHistory history) {
    Optional<FindingHistory> successor = findings.findSuccessor(history);
    boolean isListed =
        listsKey(history.finding) || successor.filter(each -> listsKey(each.finding)).isPresent();
    // One race has anomalies of many types, also in runs that schedule no race.
    boolean mayGetListedKey =
        successor.orElse(history).finding.cause() == null
            ? listedAnomalies.contains(history.finding.anomaly())
                || mutedCauses.values().stream().anyMatch(each -> each.raceKind() != null)
            : awaitsCauseByFingerprint.computeIfAbsent(
                    history.finding.fingerprint(), this::awaitsListedCause)
                && !wasLeftUnmuted(successor.orElse(history).finding);
    if (!isListed && !mayGetListedKey) {
      return Coverage.NONE;
    }
    Coverage coverage = new Coverage(compareBuilds(history), waiver);
    if (!coverage.isRefuted() && hasEnded(history)) {
      return new Coverage(Reason.ENDED, waiver);
    }
    if (coverage.isCovered() && waiver.kind() == Waiver.Kind.ACCEPTED && hasChanged(history)) {
      return new Coverage(Reason.CHANGED_SINCE, waiver);
    }
    if (coverage.reason() == Reason.NEEDS_REDUCTION && successor.isPresent()) {
      return decideCoverage(successor.get());
    }
    Reason match = findUnlistedRace(history).map(this::matchRace).orElse(Reason.SAME_FAILURE);
    if (coverage.isCovered() && match != Reason.SAME_FAILURE) {
      return new Coverage(match, waiver);
    }
    if (isListed && coverage.isCovered() && history.isFailing()) {
      CampaignFacts tested = campaigns.getTestedCampaign();
      if (tested.uncomparedBuilds().contains(waiver.build())) {
        return new Coverage(
            waiver.kind() == Waiver.Kind.REPORTED ? Reason.BUILD_UNUSABLE : Reason.NEEDS_TRIAGE,
            waiver);
      } else if (tested.lateBuilds().contains(waiver.build())) {
        return new Coverage(Reason.LATE_WAIVER, waiver);
      }
    }
    if (isListed && coverage.isCovered()) {
      return findSkippedCampaign(history)
          .map(unused -> Reason.NEEDS_RETEST_SINCE)
          .or(() -> conversions.findUncoveredReason(history.finding))
          .map(reason -> new Coverage(reason, waiver))
          .orElse(coverage);
    }
    if (isListed || !(coverage.isCovered() || coverage.reason() == Reason.TOO_RARE)) {
      return coverage;
    }
    if (coverage.reason() != Reason.SAME_FAILURE || !history.hasReplayed()) {
      return Coverage.NONE;
    }
    return new Coverage(
        history.finding.cause() == null ? Reason.NEEDS_REDUCTION : Reason.NEEDS_LISTED_CAUSE,
        waiver);
  }

  /** Returns whether no listed finding with {@code fingerprint} has a cause, and one can get it. */
  private boolean awaitsListedCause(String fingerprint) {
    List<FindingHistory> listed =
        listedFindings.stream()
            .filter(each -> each.finding.fingerprint().equals(fingerprint))
            .toList();
    return listed.stream().allMatch(each -> each.finding.cause() == null)
        && listed.stream()
            .filter(each -> !each.finding.isDeleted())
            .anyMatch(
                each ->
                    each.getTestedEvidence().outcome() == ReplayOutcome.UNUSABLE
                        || (each.isFailing() && each.hasReplayed()));
  }

  /** Returns the replay that decides a coverage for which {@link Coverage#needsReplay} holds. */
  Optional<MissingReplay> findMissingReplay(FindingHistory history) {
    return switch (decideCoverage(history).reason()) {
      case NEEDS_REPLAY ->
          Optional.of(
              history.requestReplay(
                  MissingReplay.Purpose.COMPARISON, waiver.build(), waiver.campaignIndex()));
      case NEEDS_RETEST_SINCE ->
          findSkippedCampaign(history)
              .map(
                  each ->
                      history.requestReplay(
                          MissingReplay.Purpose.COMPARISON, each.build(), each.index()));
      default -> Optional.empty();
    };
  }

  /**
   * Returns a campaign since the waiver that did not finish the retest of a present failure, and
   * has no other failure with its key. Its build may have had the fix. One attempt must do, because
   * no user can replace that build.
   */
  private Optional<CampaignFacts> findSkippedCampaign(FindingHistory history) {
    if (!history.isFailing()) {
      return Optional.empty();
    }
    return laterPositions.stream()
        .filter(
            position -> {
              CampaignFacts later = campaigns.getCampaign(position);
              Set<String> openIds = later.openRetestIds();
              return openIds != null
                  && openIds.contains(history.finding.id())
                  && !history.wasAttemptedAfter(later)
                  && findings.listPeers(history.finding).stream()
                      .noneMatch(peer -> peer.failingPositions.get(position));
            })
        .mapToObj(campaigns::getCampaign)
        .findFirst();
  }

  /** Returns whether the waiver can still cover a failure, so that its build must stay stored. */
  boolean isLive() {
    return waiver.kind() == Waiver.Kind.ACCEPTED
        || listedFindings.stream().anyMatch(listed -> !hasKeyEnded(listed));
  }

  /** Also holds for a race that only an experiment can tell from a listed one. */
  boolean listsKey(FindingFacts finding) {
    return listsOwnKey(finding) || mayBeListedRace(finding);
  }

  private boolean listsOwnKey(FindingFacts finding) {
    return waiver.kind() == Waiver.Kind.ACCEPTED
        || (finding.cause() == null
            ? listedFingerprints.contains(finding.fingerprint())
            : listedKeys.contains(FindingIndex.formatKey(finding))
                || (successorKeys.contains(FindingIndex.formatKey(finding))
                    && !wasReported(finding)));
  }

  /** One race has many keys, and they change with the build. */
  private boolean mayBeListedRace(FindingFacts finding) {
    return !listExperiments(finding).isEmpty() && !wasReported(finding);
  }

  /** A cause that the waived campaign has reported and the waiver omits was omitted on purpose. */
  private boolean wasReported(FindingFacts finding) {
    int waivedPosition = campaigns.getPosition(waiver.campaignIndex());
    return findings.listPeers(finding).stream()
        .filter(peer -> peer.finding.cause() != null && peer.originPosition <= waivedPosition)
        .anyMatch(peer -> peer.wasKnownToFail(waivedPosition));
  }

  /** Assumes that the waiver lists no reduced finding with the cause of {@code finding}. */
  private boolean wasLeftUnmuted(FindingFacts finding) {
    return waiver.kind() == Waiver.Kind.MUTED && finding.cause() != null && wasReported(finding);
  }

  /** Returns the listed findings and their successors through which a reduced one is covered. */
  Stream<String> streamCoveringIds(FindingHistory history) {
    if (!decideCoverage(history).isCovered()) {
      return Stream.empty();
    }
    String key = FindingIndex.formatKey(history.finding);
    List<String> matchedCauses =
        listExperiments(history.finding).stream()
            .filter(each -> findOutcome(each).equals(Optional.of(MatchOutcome.SAME_BUG)))
            .map(MissingMatch::mutedCause)
            .toList();
    return listedFindings.stream()
        .filter(
            listed ->
                Objects.equals(listed.finding.cause(), history.finding.cause())
                    || OutdatedKeys.streamSuccessors(listed, findings).anyMatch(key::equals)
                    || matchedCauses.contains(listed.finding.cause()))
        .map(listed -> listed.finding.id());
  }

  /** Returns the finding or its successor, if the waiver lists it only as a possible race. */
  private Optional<FindingFacts> findUnlistedRace(FindingHistory history) {
    List<FindingFacts> candidates =
        Stream.concat(Stream.of(history), findings.findSuccessor(history).stream())
            .map(each -> each.finding)
            .toList();
    return candidates.stream().anyMatch(this::listsOwnKey)
        ? Optional.empty()
        : candidates.stream().filter(this::mayBeListedRace).findFirst();
  }

  /**
   * Only a match with a listed cause counts, so no chain of matches widens the waiver. The listed
   * causes are those of one group, so one that no experiment can use is no reason for doubt.
   */
  private Reason matchRace(FindingFacts race) {
    List<Optional<MatchOutcome>> outcomes =
        listExperiments(race).stream().map(this::findOutcome).toList();
    if (outcomes.contains(Optional.of(MatchOutcome.SAME_BUG))) {
      return Reason.SAME_FAILURE;
    } else if (outcomes.contains(Optional.empty())) {
      return Reason.NEEDS_MATCH;
    }
    return outcomes.contains(Optional.of(MatchOutcome.DIFFERENT))
        ? Reason.OTHER_RACE
        : Reason.UNDECIDED_MATCH;
  }

  Stream<MissingMatch> streamMissingMatches(FindingHistory history) {
    return findUnlistedRace(history).filter(unused -> decideCoverage(history).needsMatch()).stream()
        .flatMap(race -> listExperiments(race).stream())
        .filter(experiment -> findOutcome(experiment).isEmpty());
  }

  private List<MissingMatch> listExperiments(FindingFacts finding) {
    String cause = finding.cause();
    if (cause == null || mutedCauses.isEmpty()) {
      return List.of();
    }
    return experimentsByCause.computeIfAbsent(
        cause,
        unused ->
            mutedCauses.entrySet().stream()
                .filter(muted -> mayBeOneRace(finding, muted.getValue()))
                .map(muted -> new MissingMatch(waiver.build(), cause, muted.getKey()))
                .toList());
  }

  /** A fault that delays a thread, such as a held write, can replace a race's suspension. */
  private boolean mayBeOneRace(FindingFacts finding, FindingFacts muted) {
    return (finding.raceKind() != null || muted.raceKind() != null)
        && (Objects.equals(finding.raceKind(), muted.raceKind())
            || isFormOfSeparatedRace(finding, muted)
            || matches.isComparable(
                requireNonNull(finding.cause()), requireNonNull(muted.cause())));
  }

  /**
   * The keys of a separated group have a suffix, which its later forms lack. A finding with the
   * same key but for the suffix was separated from that group.
   */
  private static boolean isFormOfSeparatedRace(FindingFacts finding, FindingFacts muted) {
    return !removeSuffix(muted.raceKind()).equals(Objects.toString(muted.raceKind(), ""))
        && removeSuffix(finding.raceKind()).equals(removeSuffix(muted.raceKind()))
        && !removeSuffix(finding.cause()).equals(removeSuffix(muted.cause()));
  }

  private static String removeSuffix(@Nullable String key) {
    return Objects.toString(key, "").replaceFirst("@g\\d+$", "");
  }

  private Optional<MatchOutcome> findOutcome(MissingMatch experiment) {
    return matches.findOutcome(experiment.build(), experiment.cause(), experiment.mutedCause());
  }

  /** A bug that the stored build lacks can explain the sightings of an old bug's fingerprint. */
  private boolean hasChanged(FindingHistory history) {
    return sightings.contradictsWaivedCampaign(history, waiver)
        && findings.listPeers(history.finding).stream()
            .noneMatch(peer -> peer.origin.index() == waiver.campaignIndex())
        && findings.listByFingerprint(history.finding.fingerprint()).stream()
            .filter(each -> each.failingPositions.get(history.originPosition))
            .noneMatch(each -> new Coverage(compareBuilds(each), waiver).isRefuted());
  }

  private Reason compareBuilds(FindingHistory history) {
    return switch (history.getEvidence(waiver.build()).outcome()) {
      case REPRODUCED -> compareRates(history);
      case ABSENT, ALLOWED -> Reason.NOT_ON_BUILD;
      // A schedule that is not reduced also meets the other features and bugs of the waived build.
      case UNSUPPORTED, OTHER_FAILURE ->
          history.finding.cause() == null
              ? Reason.NEEDS_REDUCTION
              : repeatComparison(
                  history,
                  waiver.kind() == Waiver.Kind.REPORTED
                      ? Reason.BUILD_UNUSABLE
                      : Reason.INCOMPARABLE);
      case UNDECIDABLE -> compareSightings(history);
      // No user renews a reported waiver, so one whose build does not start must give way.
      case UNUSABLE ->
          waiver.kind() == Waiver.Kind.REPORTED && history.countAttempts(waiver.build()) > 0
              ? Reason.BUILD_UNUSABLE
              : Reason.NEEDS_REPLAY;
    };
  }

  /** Each campaign in which the schedule fails tries an undecided comparison again. */
  private Reason repeatComparison(FindingHistory history, Reason undecided) {
    return history.isFailing() && history.countAttempts(waiver.build()) == 0
        ? Reason.NEEDS_REPLAY
        : undecided;
  }

  /**
   * Fuzzing can show that the waived build lacks a failure that replay cannot compare. It never
   * covers a failure of the tested build, since a fingerprint is little more than an anomaly's
   * name.
   */
  private Reason compareSightings(FindingHistory history) {
    if (!wasSighted(history)) {
      // Only an acceptance covers bugs that nobody has seen, and only the sightings of a
      // fingerprint that no older bug has measure a rate.
      boolean needsRate =
          waiver.kind() == Waiver.Kind.ACCEPTED
              && findings.listByFingerprint(history.finding.fingerprint()).stream()
                  .noneMatch(each -> each.origin.build().equals(waiver.build()));
      boolean isRefuted =
          needsRate
              ? sightings.wouldHaveSighted(waiver.build(), history)
              : sightings.wasSearched(waiver.build(), history.origin);
      return isRefuted ? Reason.NOT_SIGHTED : repeatComparison(history, Reason.TOO_RARE);
    }
    return !history.isFailing() && history.origin.index() < waiver.firstFixIndex()
        ? Reason.PREDATES_WAIVER
        : repeatComparison(history, Reason.TOO_RARE);
  }

  private Reason compareRates(FindingHistory history) {
    Evidence tested = history.getTestedEvidence();
    Evidence waived = history.getEvidence(waiver.build());
    double factor = history.finding.dependsOnTiming() ? TIMING_RATE_FACTOR : RATE_FACTOR;
    double probability =
        tested.getHitRate() <= factor * waived.getHitRate()
            ? 1
            : tested.computeExcessProbability(waived);
    if (probability <= DECISIVE_PROBABILITY) {
      return Reason.LOWER_RATE;
    }
    // The counts of the waived build can be those of a retest, or of another build's comparison.
    boolean needsRuns =
        probability <= SUSPICIOUS_PROBABILITY
            || (waived.runCount() < MINIMUM_RUN_COUNT && tested.hitCount() >= MINIMUM_RUN_COUNT);
    return needsRuns && !history.wasComparedWith(waiver.build())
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
    boolean isReduced = history.finding.cause() != null;
    return hasUnreliableSighting.computeIfAbsent(
        List.of(fingerprint, isReduced), unused -> hasUnreliableFinding(fingerprint, isReduced));
  }

  /**
   * A flood of a reliable bug leaves unreduced findings that were never replayed. With {@code
   * prefersReduced}, they count only if the waived build has no reduced one.
   */
  private boolean hasUnreliableFinding(String fingerprint, boolean prefersReduced) {
    List<FindingHistory> sighted =
        findings.listByFingerprint(fingerprint).stream()
            .filter(each -> each.origin.build().equals(waiver.build()))
            .toList();
    boolean needsCause =
        prefersReduced && sighted.stream().anyMatch(each -> each.finding.cause() != null);
    return sighted.stream()
        .filter(
            each ->
                !needsCause
                    || each.finding.cause() != null
                    || each.getEvidence(waiver.build()).runCount() > 0)
        .anyMatch(each -> !hasReliableBug(each));
  }

  /**
   * Unless its own replays are intermittent, a finding is as reliable as its successor or the best
   * case of its cause. A duplicate has no counted replays, and a race run finds plain bugs too.
   */
  private boolean hasReliableBug(FindingHistory history) {
    BuildId build = waiver.build();
    Evidence evidence = history.getEvidence(build);
    if (evidence.runCount() > 0 && evidence.getHitRate() < FindingHistory.RELIABLE_HIT_RATE) {
      return false;
    }
    return history.finding.cause() == null
        ? history.isReliable(build)
            || findings.findSuccessor(history).filter(this::hasReliableBug).isPresent()
        : findings.listPeers(history.finding).stream()
            .filter(peer -> peer.finding.cause() != null && peer.getEvidence(build).hitCount() > 0)
            .anyMatch(peer -> peer.isReliable(build));
  }

  /** One absence of an unreliable schedule may be chance, so only its key can end the waiver. */
  private boolean hasEnded(FindingHistory history) {
    boolean hasPassed =
        isInRange(history.absentPositions)
            || (waiver.kind() == Waiver.Kind.MUTED
                && history.wasFixedOnBaselineAfter(waiver.campaignIndex()));
    return (hasPassed && history.isReliable(waiver.build())) || hasKeyEnded(history);
  }

  /** A build that fails {@code history} has not passed its key, even before their comparison. */
  private boolean hasKeyEnded(FindingHistory history) {
    FindingFacts finding = history.finding;
    BitSet passing = new BitSet();
    passing.or(
        passingPositionsByKey.computeIfAbsent(
            List.of(FindingIndex.formatKey(finding), finding.fingerprint()),
            unused ->
                lapses.listPassingPositions(
                    findings.listPeers(finding).stream().filter(this::isOnWaivedBuild).toList())));
    passing.andNot(history.failingPositions);
    return isInRange(passing);
  }

  private boolean isOnWaivedBuild(FindingHistory history) {
    ReplayOutcome outcome = history.getEvidence(waiver.build()).outcome();
    return outcome == ReplayOutcome.REPRODUCED
        || (outcome == ReplayOutcome.UNDECIDABLE && wasSighted(history));
  }

  /** Returns whether one of {@code positions} tested another build since the waiver. */
  private boolean isInRange(BitSet positions) {
    return positions.intersects(laterPositions);
  }
}
