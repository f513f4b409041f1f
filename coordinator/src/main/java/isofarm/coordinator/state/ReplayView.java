package isofarm.coordinator.state;

import isofarm.api.report.CaseSummary;
import isofarm.api.report.RetestSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.CaseVerdict;
import isofarm.verdict.BuildId;
import isofarm.verdict.FindingStatus;
import isofarm.verdict.FindingVerdict;
import isofarm.verdict.ReplayOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Converts the evidence table to the retests and the baseline results of one campaign's report. */
final class ReplayView {
  /** A build that is tested every night gains cases of each variant every night. */
  private static final int MAX_CARRIED_CASE_COUNT = 4;

  private final CampaignGate result;
  private final CampaignSeries series;
  private final CampaignRecord campaign;
  private final Optional<BuildId> baselineBuild;

  ReplayView(CampaignGate result) {
    this.result = result;
    series = result.series;
    campaign = result.campaign;
    baselineBuild = result.findAcceptedBuild();
  }

  boolean isIntroduced(GroupMember member) {
    return result
        .gate
        .findVerdict(member.getId())
        .filter(each -> Boolean.TRUE.equals(each.isIntroduced()))
        .isPresent();
  }

  CaseSummary summarizeCase(GroupMember member) {
    return ReportView.summarizeCase(series.state, member, findBaselineResult(member).orElse(null));
  }

  /**
   * Returns the cases of other campaigns that this one retests, and a few of those that another
   * campaign has already shown to fail on this build.
   */
  List<RetestSummary> listCaseRetests(GroupVerdict group) {
    List<RetestSummary> retests = new ArrayList<>();
    Set<String> scheduleIds = new HashSet<>();
    Map<List<Object>, Integer> carriedCounts = new HashMap<>();
    for (FindingVerdict verdict : group.verdicts()) {
      GroupMember member = result.getMember(verdict);
      if (!member.isCase()
          || result.isOwn(member)
          || !scheduleIds.add(member.computeScheduleId())) {
        continue;
      }
      Optional<RetestSummary.Result> retest = findResult(verdict, member);
      boolean isRetested =
          verdict.status() == FindingStatus.NEEDS_RETEST
              || streamRetests(member).anyMatch(row -> row.campaign().equals(campaign));
      List<Object> key = List.of(member.getVariantKey(), verdict.status(), isIntroduced(member));
      if (isRetested
          || (retest.isPresent()
              && carriedCounts.merge(key, 1, Integer::sum) <= MAX_CARRIED_CASE_COUNT)) {
        retests.add(new RetestSummary(summarizeCase(member), member.masked(), retest.orElse(null)));
      }
    }
    retests.sort(Comparator.comparingDouble(each -> each.retestedCase().publishedAfterSeconds()));
    return retests;
  }

  Map<String, RetestSummary.Result> listPendingRetests(GroupVerdict group) {
    Map<String, RetestSummary.Result> retests = new TreeMap<>();
    for (FindingVerdict verdict : group.verdicts()) {
      GroupMember member = result.getMember(verdict);
      if (!member.isCase() && streamRetests(member).findAny().isPresent()) {
        findResult(verdict, member).ifPresent(retest -> retests.put(member.getId(), retest));
      }
    }
    return retests;
  }

  private Optional<RetestSummary.Result> findResult(FindingVerdict verdict, GroupMember member) {
    boolean isFailing = verdict.status().isFailing();
    return streamRetests(member)
        .filter(
            row ->
                verdict.status() != FindingStatus.NEEDS_RETEST || row.campaign().equals(campaign))
        .map(EvidenceTable.Row::replay)
        .filter(replay -> !isFailing || replay.outcome() == ReplayOutcome.REPRODUCED)
        .min(Comparator.comparing(ReplayRecord::outcome))
        .map(
            replay ->
                new RetestSummary.Result(
                    convertOutcome(replay),
                    replay.reason(),
                    replay.counts(),
                    replay.controlCounts()))
        .or(
            () ->
                member
                    .findOwnReplays()
                    .filter(unused -> isFailing)
                    .map(
                        counts ->
                            new RetestSummary.Result(
                                CaseVerdict.STILL_FAILING,
                                "it has already failed on this build",
                                counts,
                                null)));
  }

  private Stream<EvidenceTable.Row> streamRetests(GroupMember member) {
    return streamRows(member, campaign.getBuildId()).filter(row -> row.replay().isRetest());
  }

  private Stream<EvidenceTable.Row> streamRows(GroupMember member, BuildId build) {
    return series.evidence.listRows(member).stream()
        .filter(row -> row.build().equals(build))
        .filter(
            row ->
                row.campaign()
                    .getGuarantee()
                    .agreesWith(campaign.getGuarantee(), member.getAnomaly()));
  }

  /** Returns what a case that fails on this build does on the accepted one, if that is known. */
  Optional<BaselineResult> findBaselineResult(GroupMember member) {
    FindingVerdict verdict = result.gate.findVerdict(member.getId()).orElse(null);
    if (baselineBuild.isEmpty() || verdict == null || !verdict.status().isFailing()) {
      return Optional.empty();
    }
    Optional<ReplayRecord> replay =
        streamRows(member, baselineBuild.get())
            .map(EvidenceTable.Row::replay)
            .min(
                Comparator.comparing(ReplayRecord::outcome)
                    .thenComparing(each -> each.comparison() == null));
    Optional<BaselineResult> comparison = replay.map(ReplayRecord::comparison);
    Boolean isIntroduced = verdict.isIntroduced();
    if (isIntroduced == null) {
      return comparison;
    }
    Verdict decided = isIntroduced ? Verdict.ABSENT : Verdict.REPRODUCED;
    return comparison
        .filter(each -> each.verdict() == decided)
        .or(
            () ->
                Optional.of(
                    new BaselineResult(
                        comparison.map(BaselineResult::build).orElseGet(this::findBaselineReply),
                        decided,
                        isIntroduced
                            ? verdict.accepted().reason().getDescription()
                                + comparison.map(each -> ": " + each.reason()).orElse("")
                            : "it has failed on the baseline's build",
                        null)));
  }

  private String findBaselineReply() {
    return series.campaigns.stream()
        .filter(each -> baselineBuild.equals(Optional.of(each.getBuildId())))
        .map(each -> each.counters.build)
        .findFirst()
        .orElse("");
  }

  private static CaseVerdict convertOutcome(ReplayRecord replay) {
    return switch (replay.outcome()) {
      case REPRODUCED -> CaseVerdict.STILL_FAILING;
      case ABSENT, ALLOWED -> replay.isControlled() ? CaseVerdict.FIXED : CaseVerdict.ABSENT;
      case OTHER_FAILURE, UNSUPPORTED, UNDECIDABLE, UNUSABLE -> CaseVerdict.INCONCLUSIVE;
    };
  }
}
