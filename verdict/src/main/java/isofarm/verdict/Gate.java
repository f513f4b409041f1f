package isofarm.verdict;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gate's result for one campaign. Its cost is about linear in the size of the input. */
public final class Gate {
  private static final Set<String> TARGET_FAILURES = Set.of("crash", "hang", "error-reply");

  private final CampaignSequence campaigns;
  private final FindingIndex findings;
  private final LapseRule lapses;
  private final SightingComparison sightings;
  private final WaiverSet waivers;
  private final Map<String, FindingVerdict> verdicts = new LinkedHashMap<>();
  private final List<FindingVerdict> deletedFailures = new ArrayList<>();
  private final Map<List<String>, BitSet> passingPositionsByKey = new HashMap<>();

  private final Set<FindingHistory> optionalRetests = new HashSet<>();
  private @Nullable List<MissingReplay> missingReplays;

  private Gate(GateInput input, int campaignIndex) {
    campaigns = new CampaignSequence(input.campaigns(), campaignIndex);
    findings = new FindingIndex(input, campaigns);
    lapses = new LapseRule(campaigns, findings, input.searchComparison());
    sightings = new SightingComparison(campaigns, input.searchComparison());
    waivers =
        new WaiverSet(input.waivers(), campaigns, findings, lapses, sightings, input.raceMatches());
  }

  public static Gate evaluateCampaign(GateInput input, int campaignIndex) {
    Gate gate = new Gate(input, campaignIndex);
    gate.judgeFindings();
    return gate;
  }

  /**
   * Returns the gate's answer. The caller turns {@code PASSED} into exit code 3 if the campaign did
   * too little work.
   */
  public ExitStatus decideExit(Collection<FailOn> failOn) {
    return failOn.stream()
        .flatMap(
            rule ->
                Stream.concat(verdicts.values().stream(), listDeletedFailures(rule).stream())
                    .map(verdict -> verdict.decideExit(rule)))
        .reduce(ExitStatus.PASSED, ExitStatus::chooseWorse);
  }

  /**
   * Returns the deleted findings that fail on this build and do not pass {@code failOn}. No replay
   * can complete their comparisons, so an undecided one counts only in its own campaign, and only
   * if no stored failure has its key.
   */
  public List<FindingVerdict> listDeletedFailures(FailOn failOn) {
    return deletedFailures.stream()
        .filter(
            verdict ->
                switch (verdict.decideExit(failOn)) {
                  case FAILED -> true;
                  case PASSED -> false;
                  case INCONCLUSIVE ->
                      verdict.finding().campaignIndex() == campaigns.getTestedCampaign().index()
                          && findings.listPeers(verdict.finding()).stream()
                              .noneMatch(peer -> peer.isFailing() && !peer.finding.isDeleted());
                })
        .toList();
  }

  /** Returns the verdicts of the findings of this build and of earlier campaigns. */
  public Collection<FindingVerdict> listVerdicts() {
    return Collections.unmodifiableCollection(verdicts.values());
  }

  public Optional<FindingVerdict> findVerdict(String findingId) {
    return Optional.ofNullable(verdicts.get(findingId));
  }

  /**
   * Returns whether these later counts, by campaign index, change whether the fuzzing of a waived
   * build shows the absence of a finding. That adds or removes a comparison. The cost does not grow
   * with the findings that replay.
   */
  public boolean hasOutdatedRate(
      IntToLongFunction commitCounts, IntFunction<Map<String, Long>> sightingRunCounts) {
    return sightings.hasOutdatedRate(commitCounts, sightingRunCounts);
  }

  /** Returns the findings whose retest is needed and has no result. */
  public Set<String> listOpenRetestIds() {
    return verdicts.values().stream()
        .filter(verdict -> verdict.status() == FindingStatus.NEEDS_RETEST)
        .map(verdict -> verdict.finding().id())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the replays that are needed now, one per schedule and build. Results can add more. */
  public List<MissingReplay> listMissingReplays() {
    if (missingReplays == null) {
      missingReplays = collectMissingReplays();
    }
    return missingReplays;
  }

  private List<MissingReplay> collectMissingReplays() {
    CampaignFacts tested = campaigns.getTestedCampaign();
    Map<List<Object>, MissingReplay> missing = new LinkedHashMap<>();
    Consumer<MissingReplay> collector =
        replay -> missing.putIfAbsent(List.of(replay.scheduleId(), replay.build()), replay);
    for (FindingVerdict verdict : verdicts.values()) {
      FindingHistory history = findings.findHistory(verdict.finding().id()).orElseThrow();
      if (verdict.status() == FindingStatus.NEEDS_RETEST || needsSuccessor(history)) {
        collector.accept(
            history.requestReplay(MissingReplay.Purpose.RETEST, tested.build(), tested.index()));
      } else if (optionalRetests.contains(history)) {
        collector.accept(
            history.requestReplay(
                MissingReplay.Purpose.REPETITION, tested.build(), tested.index()));
      }
      if (dependsOnCoverage(verdict)) {
        for (Coverage coverage : List.of(verdict.muted(), verdict.accepted(), verdict.reported())) {
          if (coverage.needsReplay() && coverage.waiver() != null) {
            waivers.streamMissingReplays(coverage.waiver().kind(), history).forEach(collector);
          }
        }
      }
    }
    if (tested.openRetestIds() == null) {
      listInheritedFailures().stream()
          .map(
              history ->
                  history.requestReplay(
                      MissingReplay.Purpose.REPETITION, tested.build(), tested.index()))
          .forEach(collector);
    }
    return List.copyOf(missing.values());
  }

  /** Returns the experiments that are needed now, to compare races with muted ones. */
  public List<MissingMatch> listMissingMatches() {
    return verdicts.values().stream()
        .filter(verdict -> dependsOnCoverage(verdict) && verdict.muted().needsMatch())
        .map(verdict -> findings.findHistory(verdict.finding().id()).orElseThrow())
        .flatMap(waivers::streamMissingMatches)
        .distinct()
        .toList();
  }

  private static boolean dependsOnCoverage(FindingVerdict verdict) {
    return verdict.status().isFailing()
        || verdict.status() == FindingStatus.AWAITING_LAPSE
        || verdict.status() == FindingStatus.OTHER_FAILURE;
  }

  /**
   * Returns one finding of each key that is known to fail only from other campaigns of this build.
   * The checker may allow it by now, or an input that is not stored may have changed.
   */
  private List<FindingHistory> listInheritedFailures() {
    BuildId build = campaigns.getTestedCampaign().build();
    int testedPosition = campaigns.getTestedPosition();
    Map<String, List<FindingHistory>> failuresByKey =
        verdicts.values().stream()
            .filter(verdict -> verdict.status().isFailing() && !verdict.muted().isCovered())
            .map(verdict -> findings.findHistory(verdict.finding().id()).orElseThrow())
            .filter(each -> each.originPosition <= testedPosition)
            .filter(
                each -> findings.findSuccessor(each).filter(FindingHistory::isFailing).isEmpty())
            .collect(
                Collectors.groupingBy(
                    each -> FindingIndex.formatKey(each.finding),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return failuresByKey.values().stream()
        .filter(
            failures ->
                failures.stream()
                    .allMatch(
                        each ->
                            each.originPosition < testedPosition && each.countAttempts(build) == 0))
        .map(
            failures ->
                Collections.max(
                    failures, Comparator.comparingInt(each -> each.getTestedEvidence().hitCount())))
        .toList();
  }

  /**
   * Returns the waivers that can still cover a failure, oldest first. Their builds must stay
   * stored. Without an accepted waiver, they include one for the first build of the name.
   */
  public List<Waiver> listLiveWaivers() {
    return waivers.listLiveWaivers();
  }

  /** Returns the baseline of a campaign that names none, as long as no build is accepted. */
  public BuildId getFirstBuild() {
    return waivers.firstBuild;
  }

  /** Returns the waiver that a printed final verdict writes, if it shows an unreported failure. */
  public Optional<Waiver> createReportedWaiver() {
    return createWaiver(
        Waiver.Kind.REPORTED,
        Stream.concat(verdicts.values().stream(), deletedFailures.stream())
            .filter(verdict -> verdict.reported().isRefuted())
            // Otherwise it gave no exit code 1, and its waiver would cover other bugs of this
            // build.
            .filter(verdict -> verdict.muted().isRefuted()));
  }

  /** Returns the waiver that mutes those of {@code findingIds} that fail on the tested build. */
  public Optional<Waiver> createMutedWaiver(Collection<String> findingIds) {
    return createWaiver(
        Waiver.Kind.MUTED, findingIds.stream().flatMap(id -> findVerdict(id).stream()));
  }

  /** Returns the muted findings that cover a reduced one of {@code findingIds}. */
  public List<String> listCoveringIds(Collection<String> findingIds) {
    return findingIds.stream()
        .flatMap(id -> findings.findHistory(id).stream())
        .filter(history -> history.isFailing() && history.finding.cause() != null)
        .flatMap(waivers::streamCoveringIds)
        .distinct()
        .toList();
  }

  /** Returns the range of a group of findings, unless none failed up to the tested campaign. */
  public Optional<RegressionRange> findRegressionRange(Collection<String> findingIds) {
    List<FindingHistory> histories =
        findingIds.stream().flatMap(id -> findings.findHistory(id).stream()).toList();
    BitSet failing = new BitSet();
    BitSet good = new BitSet();
    for (FindingHistory history : histories) {
      failing.or(history.failingPositions);
      failing.set(history.originPosition);
    }
    int lastBad = failing.previousSetBit(campaigns.getTestedPosition());
    if (lastBad < 0) {
      return Optional.empty();
    }
    // A build that passed an older case may have had the present failures all along.
    histories.stream()
        .filter(
            history -> history.failingPositions.get(lastBad) || history.originPosition == lastBad)
        .forEach(history -> good.or(history.absentPositions));
    good.andNot(failing);
    int lastGood = good.previousSetBit(lastBad);
    int fixed = lapses.listPassingPositions(histories).nextSetBit(lastBad);
    return Optional.of(
        new RegressionRange(
            lastGood < 0 ? null : campaigns.getCampaign(lastGood).index(),
            campaigns.getCampaign(failing.nextSetBit(lastGood + 1)).index(),
            fixed < 0 ? null : campaigns.getCampaign(fixed).index()));
  }

  /**
   * Returns whether an earlier campaign of this build left the finding unreduced. It is known to
   * fail, but only the reproduction that a retest uploads can get a cause.
   */
  private boolean needsSuccessor(FindingHistory history) {
    return history.isFailing()
        && history.finding.cause() == null
        && history.originPosition < campaigns.getTestedPosition()
        && findings.findSuccessor(history).isEmpty()
        && !history.wasRetested();
  }

  private Optional<Waiver> createWaiver(Waiver.Kind kind, Stream<FindingVerdict> candidates) {
    CampaignFacts tested = campaigns.getTestedCampaign();
    List<String> findingIds =
        candidates
            .filter(verdict -> verdict.status().isFailing())
            .map(verdict -> verdict.finding().id())
            .toList();
    return findingIds.isEmpty()
        ? Optional.empty()
        : Optional.of(new Waiver(kind, tested.build(), tested.index(), findingIds));
  }

  private void judgeFindings() {
    RetestSelection selection = new RetestSelection();
    CampaignFacts tested = campaigns.getTestedCampaign();
    for (FindingHistory history : findings.listHistories()) {
      boolean isLater = history.originPosition > campaigns.getTestedPosition();
      if (isLater && !history.origin.build().equals(tested.build())) {
        continue;
      }
      if (history.finding.isDeleted()) {
        if (history.isFailing()) {
          deletedFailures.add(judgeFinding(history));
        }
        continue;
      }
      FindingVerdict verdict = judgeFinding(history);
      verdicts.put(history.finding.id(), verdict);
      if (!isLater && findings.findSuccessor(history).isEmpty()) {
        selection.addFinding(
            history,
            history.isOpen(),
            List.of(
                verdict.hasPassedBefore(),
                verdict.muted().reason(),
                verdict.accepted().reason(),
                verdict.reported().reason()));
      }
    }
    Set<String> openRetestIds = tested.openRetestIds();
    RetestSelection.Retests retests = selection.selectMissing();
    if (openRetestIds == null) {
      optionalRetests.addAll(retests.optional());
    }
    Collection<FindingHistory> selected =
        openRetestIds == null
            ? retests.required()
            : openRetestIds.stream()
                .flatMap(id -> findings.findHistory(id).stream())
                .filter(history -> history.getTestedEvidence().outcome() == ReplayOutcome.UNUSABLE)
                .toList();
    for (FindingHistory history : selected) {
      verdicts.computeIfPresent(
          history.finding.id(), (id, verdict) -> verdict.withStatus(FindingStatus.NEEDS_RETEST));
    }
  }

  private FindingVerdict judgeFinding(FindingHistory history) {
    Coverage reported = waivers.decideCoverage(Waiver.Kind.REPORTED, history);
    Coverage muted = waivers.decideCoverage(Waiver.Kind.MUTED, history);
    boolean wasMutedEarlier =
        !muted.isRefuted()
            && muted.waiver() != null
            && muted.waiver().campaignIndex() < campaigns.getTestedCampaign().index();
    boolean hasPassedBefore = hasPassedBefore(history);
    FindingStatus status;
    if (!history.isFailing()) {
      status = decidePassingStatus(history);
    } else if (reported.isRefuted() && !wasMutedEarlier) {
      status = hasPassedBefore ? FindingStatus.REGRESSED : FindingStatus.NEW;
    } else {
      status = FindingStatus.STILL_FAILING;
    }
    return new FindingVerdict(
        history.finding,
        status,
        hasPassedBefore,
        muted,
        waivers.decideCoverage(Waiver.Kind.ACCEPTED, history),
        reported);
  }

  /** A finding outside the sample of retests keeps what the builds since its failure showed. */
  private FindingStatus decidePassingStatus(FindingHistory history) {
    if (findings.findSuccessor(history).isPresent()) {
      return FindingStatus.REPRESENTED;
    }
    if (history.getTestedEvidence().outcome() == ReplayOutcome.OTHER_FAILURE) {
      return isSuperseded(history) || lapses.hasLapsed(history)
          ? FindingStatus.LAPSED
          : FindingStatus.OTHER_FAILURE;
    }
    if (history.getTestedEvidence().outcome() == ReplayOutcome.ALLOWED) {
      return FindingStatus.ALLOWED;
    }
    Evidence evidence = history.poolEvidenceSinceFailure(campaigns.getTestedPosition());
    return switch (evidence.outcome()) {
      case ABSENT -> evidence.isControlled() ? FindingStatus.FIXED : FindingStatus.ABSENT;
      case ALLOWED -> FindingStatus.ALLOWED;
      case UNSUPPORTED, UNDECIDABLE ->
          lapses.hasLapsed(history) ? FindingStatus.LAPSED : FindingStatus.AWAITING_LAPSE;
      case REPRODUCED, OTHER_FAILURE, UNUSABLE -> FindingStatus.REPRESENTED;
    };
  }

  /**
   * Returns whether the finding that a retest has stored for another failure decides alone. A
   * reliable schedule would have shown its own failure too, as a masked case does, unless a failure
   * of the target has ended the replay before.
   */
  private boolean isSuperseded(FindingHistory history) {
    int position = campaigns.getTestedPosition();
    List<String> anomalies =
        findings.listHistories().stream()
            .filter(each -> each.originPosition == position)
            .map(each -> each.finding.anomaly())
            .toList();
    return (history.isReliable(history.origin.build())
            || history.poolEvidenceSinceFailure(position).outcome() == ReplayOutcome.ABSENT)
        && !anomalies.isEmpty()
        && anomalies.stream().noneMatch(TARGET_FAILURES::contains);
  }

  /**
   * Returns whether the schedule passed after it was found, or its key since it was last reported.
   */
  private boolean hasPassedBefore(FindingHistory history) {
    FindingFacts finding = history.finding;
    int previousPosition = campaigns.getTestedPosition() - 1;
    BitSet passing =
        passingPositionsByKey.computeIfAbsent(
            List.of(FindingIndex.formatKey(finding), finding.fingerprint()),
            unused -> lapses.listPassingPositions(findings.listPeers(finding)));
    int passingPosition = passing.previousSetBit(previousPosition);
    return (passingPosition >= 0
            && campaigns.getCampaign(passingPosition).index()
                > waivers.findLastListingIndex(finding).orElse(-1))
        || history.absentPositions.previousSetBit(previousPosition) > history.originPosition;
  }
}
