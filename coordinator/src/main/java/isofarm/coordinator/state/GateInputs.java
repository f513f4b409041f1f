package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.config.Campaign;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.history.finding.Cause;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.BuildId;
import isofarm.verdict.CampaignFacts;
import isofarm.verdict.FindingFacts;
import isofarm.verdict.Gate;
import isofarm.verdict.GateInput;
import isofarm.verdict.Guarantee;
import isofarm.verdict.MatchOutcome;
import isofarm.verdict.NativeRuns;
import isofarm.verdict.RaceMatches;
import isofarm.verdict.Replay;
import isofarm.verdict.ReplayOutcome;
import isofarm.verdict.SearchComparison;
import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the stored facts of a name to the input of the {@link Gate} for one campaign. */
final class GateInputs implements SearchComparison, RaceMatches {
  private final CampaignSeries series;
  private final FarmState state;
  private final CampaignRecord tested;
  private final List<FindingFacts> findings = new ArrayList<>();
  private final List<Replay> replays = new ArrayList<>();
  private final Map<String, Cause> causesByKey = new HashMap<>();
  private final Map<CampaignRecord, Guarantee> guarantees = new HashMap<>();

  GateInputs(CampaignSeries series, CampaignRecord tested) {
    this.series = series;
    this.state = series.state;
    this.tested = tested;
    Map<String, String> scheduleIdsByMemberId = new HashMap<>();
    for (GroupMember member : series.listMembers()) {
      FindingFacts facts =
          member.describeFacts(
              state,
              series.findSuccessorId(member.getId()).orElse(null),
              isExemptFromRetests(member));
      addFinding(facts, member.findOwnReplays().orElse(null));
      member.findCause().ifPresent(cause -> causesByKey.putIfAbsent(cause.getPlainKey(), cause));
      scheduleIdsByMemberId.put(facts.id(), facts.scheduleId());
    }
    series.campaigns.stream()
        .flatMap(campaign -> campaign.deletedFindings.stream())
        .forEach(deleted -> addFinding(linkSuccessor(deleted.facts()), deleted.ownReplays()));
    series.evidence.streamRows().forEach(row -> addRow(row, scheduleIdsByMemberId));
  }

  /** Adds a row that no worker has produced. */
  void addReplay(Replay replay) {
    replays.add(replay);
  }

  Gate evaluateGate() {
    List<CampaignFacts> campaigns = series.campaigns.stream().map(this::describeCampaign).toList();
    return Gate.evaluateCampaign(
        new GateInput(campaigns, findings, replays, listWaivers(), this, this),
        tested.header.index());
  }

  @Override
  public boolean coversGuarantees(int laterIndex, int earlierIndex) {
    return SearchCoverage.coversGuarantees(getSettings(laterIndex), getSettings(earlierIndex));
  }

  @Override
  public boolean coversSearch(int laterIndex, int earlierIndex) {
    return SearchCoverage.coversSearch(
        getSettings(laterIndex).search(), getSettings(earlierIndex).search());
  }

  /** A key with a suffix has no entry, and one whose findings are deleted keeps its results. */
  @Override
  public boolean isComparable(String cause, String mutedCause) {
    Cause first = causesByKey.get(cause);
    Cause second = causesByKey.get(mutedCause);
    return !hasEndedBeforeFormat6()
        && ((first == null || second == null)
            ? series.matches.findOutcome(cause, mutedCause).isPresent()
            : state.similarities.estimateSimilarity(first, second) > 0);
  }

  /** Each campaign repeats an undecided experiment. An upgrade changes no final verdict. */
  @Override
  public Optional<MatchOutcome> findOutcome(BuildId build, String cause, String mutedCause) {
    if (hasEndedBeforeFormat6()) {
      return Optional.of(MatchOutcome.SAME_BUG);
    }
    return series.matches.listRows(cause, mutedCause).stream()
        .filter(row -> series.evidence.getBuild(row.match().definitionId()).equals(build))
        .filter(
            row -> row.match().outcome() != MatchOutcome.UNDECIDED || row.campaign().equals(tested))
        .map(row -> row.match().outcome())
        .min(Comparator.naturalOrder());
  }

  private boolean hasEndedBeforeFormat6() {
    return tested.state.hasEnded() && !tested.grouping.matchesRaces;
  }

  private Campaign getSettings(int campaignIndex) {
    return state.campaigns.get(campaignIndex).getCampaign();
  }

  /**
   * A duplicate is a failure of its own build, and on any other its case is retested instead. A
   * finding that an overlapping campaign stores after the end of the tested one is not missed by
   * it. Before format 5, no duplicate was compared with another build.
   */
  private boolean isExemptFromRetests(GroupMember member) {
    if (tested.isConverted && series.isDuplicate(member)) {
      return true;
    }
    CampaignRecord origin = series.getCampaign(member);
    boolean isTooLate =
        tested.openRetestIds == null
            && tested.endedAt != null
            && member.finding().acknowledgedAt.isAfter(tested.endedAt);
    return (isTooLate || series.isDuplicate(member))
        && !(origin.getBuildId().equals(tested.getBuildId())
            && origin.getGuarantee().agreesWith(tested.getGuarantee(), member.getAnomaly()));
  }

  /** A muting that lists a deleted unreduced finding still needs the cause of its successor. */
  private FindingFacts linkSuccessor(FindingFacts deleted) {
    return new FindingFacts(
        deleted.id(),
        deleted.scheduleId(),
        deleted.campaignIndex(),
        deleted.anomaly(),
        deleted.fingerprint(),
        deleted.cause(),
        deleted.raceKind(),
        deleted.variant(),
        deleted.dependsOnTiming(),
        series.findSuccessorId(deleted.id()).orElse(null),
        /* isDeleted= */ true,
        deleted.isConverted());
  }

  private void addFinding(FindingFacts facts, @Nullable ReplayCounts ownReplays) {
    // An upgrade changes no final verdict.
    findings.add(hasEndedBeforeFormat6() ? facts.withoutConversion() : facts);
    CampaignRecord origin = state.campaigns.get(facts.campaignIndex());
    if (ownReplays != null) {
      replays.add(
          new Replay(
              facts.scheduleId(),
              origin.getBuildId(),
              guarantees.computeIfAbsent(origin, CampaignRecord::getGuarantee),
              facts.campaignIndex(),
              ReplayOutcome.REPRODUCED,
              ownReplays.runs(),
              ownReplays.hits(),
              /* isControlled= */ false));
    }
  }

  /**
   * Another campaign can shrink its finding after the tested one has ended. The rows of the latter
   * then stand for the smaller schedule, so that its verdict does not change.
   */
  private void addRow(EvidenceTable.Row row, Map<String, String> scheduleIdsByMemberId) {
    ReplayRecord replay = row.replay();
    String presentId = scheduleIdsByMemberId.get(replay.memberId());
    replays.add(row.convertToReplay(replay.scheduleId()));
    if (presentId != null
        && !presentId.equals(replay.scheduleId())
        && row.campaign().equals(tested)
        && tested.state.hasEnded()
        && !series.getCampaign(series.getMember(replay.memberId())).equals(tested)
        && tested.replays.stream().noneMatch(each -> each.scheduleId().equals(presentId))) {
      replays.add(row.convertToReplay(presentId));
    }
  }

  private CampaignFacts describeCampaign(CampaignRecord campaign) {
    return new CampaignFacts(
        campaign.header.index(),
        campaign.getBuildId(),
        campaign.getGuarantee(),
        campaign.counters.seedCount,
        campaign.counters.statistics.committedCount(),
        campaign.isComplete && campaign.state != CampaignState.CANCELLED,
        campaign.sightings.counts,
        campaign.sightings.runCounts,
        !campaign.isConverted && !campaign.sightings.hasPrunedRunCounts,
        campaign.state.hasEnded() && !campaign.grouping.matchesRaces,
        describeNativeRuns(campaign),
        campaign.openRetestIds,
        campaign.counters.listUncomparedIds().stream()
            .map(series.evidence::getBuild)
            .collect(Collectors.toSet()),
        campaign.equals(tested) ? listLateBuilds() : Set.of());
  }

  /** The run of a deleted finding is unknown, so it may have been native. */
  private NativeRuns describeNativeRuns(CampaignRecord campaign) {
    Set<String> storedFingerprints =
        Stream.concat(
                state.listFindings(campaign.findingIds).stream()
                    .filter(finding -> !finding.upload.origin().target().usesSandbox())
                    .map(FindingRecord::getSightingKey),
                campaign.deletedFindings.stream().map(deleted -> deleted.facts().fingerprint()))
            .collect(Collectors.toSet());
    return new NativeRuns(
        campaign.sightings.nativeSeedCount, campaign.sightings.nativeRunCounts, storedFingerprints);
  }

  /**
   * Returns the other builds of the name with which the workers did not compare their sightings.
   * That matters only if some were not stored, because every finding has a comparison of its own.
   */
  private Set<BuildId> listLateBuilds() {
    if (tested.isConverted || tested.sightings.countSampledOut() == 0) {
      return Set.of();
    }
    Set<BuildId> builds =
        series.campaigns.stream()
            .filter(each -> !differsOnlyInReply(each))
            .map(CampaignRecord::getBuildId)
            .collect(Collectors.toCollection(HashSet::new));
    builds.remove(tested.getBuildId());
    tested.waivedIds.forEach(id -> builds.remove(series.evidence.getBuild(id)));
    return builds;
  }

  /**
   * Triage would replay such a build from the tested files, and learn nothing. The comparison of a
   * finding notices if it now replies like the tested one, which it cannot under every setting.
   */
  private boolean differsOnlyInReply(CampaignRecord other) {
    return !other.counters.variantId.equals(tested.counters.variantId)
        && tested.getCampaign().target().alternatives().isEmpty()
        && Definitions.describeCampaign(other).hasSameBuild(Definitions.describeCampaign(tested));
  }

  /**
   * Returns the first campaign whose fix ends the waiver of the named {@code baseline}. A branch
   * has none, since it lacks the fixes of other branches.
   */
  private int findFirstFollowerIndex(BuildId baseline) {
    return series.campaigns.stream()
        .filter(each -> followsBaseline(tested) && followsBaseline(each))
        .filter(
            each ->
                each.findNamedBaselineId()
                    .map(series.evidence::getBuild)
                    .equals(Optional.of(baseline)))
        .mapToInt(each -> each.header.index())
        .findFirst()
        .orElse(tested.header.index() + 1);
  }

  private static boolean followsBaseline(CampaignRecord campaign) {
    Submission submission = campaign.header.submission();
    return submission.followsBaseline() && !submission.restricted();
  }

  private List<Waiver> listWaivers() {
    List<Waiver> waivers = new ArrayList<>();
    int testedIndex = tested.header.index();
    tested
        .findNamedBaselineId()
        .map(series.evidence::getBuild)
        .ifPresent(
            build ->
                waivers.add(
                    new Waiver(
                        Waiver.Kind.ACCEPTED,
                        build,
                        testedIndex,
                        List.of(),
                        findFirstFollowerIndex(build))));
    for (WaiverRecord waiver : series.listWaivers()) {
      CampaignRecord waived = state.getCampaign(waiver.campaignId());
      if (waiver.kind() != Waiver.Kind.REPORTED || waived.wasDeliveredBefore(tested)) {
        waivers.add(
            new Waiver(
                waiver.kind(),
                waived.getBuildId(),
                waived.header.index(),
                ConvertedVerdicts.addClassifiedIds(series, waiver.memberIds())));
      }
    }
    // A muting also applies to the reports of its group in the campaigns before its own.
    for (WaiverRecord waiver : state.waivers) {
      String groupId = waiver.groupId();
      if (groupId != null && CampaignRecord.parseIndex(waiver.campaignId()) > testedIndex) {
        List<String> memberIds =
            series.listMembers(GroupRules.resolveMerges(state, groupId)).stream()
                .map(GroupMember::getId)
                .toList();
        if (!memberIds.isEmpty() && tested.state.hasEnded()) {
          waivers.add(new Waiver(Waiver.Kind.MUTED, tested.getBuildId(), testedIndex, memberIds));
        }
      }
    }
    return tested.isConverted ? ConvertedVerdicts.adaptWaivers(series, tested, waivers) : waivers;
  }
}
