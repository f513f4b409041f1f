package isofarm.coordinator.state;

import isofarm.api.report.CaseSummary;
import isofarm.api.report.GateDecision;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.RetestSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the verdict matrix to the groups of one campaign's report. */
final class GroupView {
  private static final Comparator<GroupMember> BEST_CASE_ORDER =
      Comparator.comparing(GroupMember::masked)
          .thenComparing(member -> member.getCase().label() == Label.FLAKY)
          .thenComparing(member -> member.getCase().label())
          .thenComparing(member -> member.getCase().schedule().size())
          .thenComparingDouble(member -> member.finding().publishedAfterSeconds);

  private final FarmState state;
  private final CampaignRecord campaign;
  private final VerdictMatrix matrix;
  private final Backdating backdating;
  private final GroupSuccession succession;

  private final Map<String, Double> sightingCounts = new HashMap<>();

  GroupView(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    matrix = new VerdictMatrix(state, campaign.getCampaign().name());
    backdating = new Backdating(state, campaign);
    succession = new GroupSuccession(state, campaign, matrix);
    Map<String, Double> maskedCounts = new HashMap<>();
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      String key = finding.upload.fingerprint().key();
      double share =
          (double) campaign.sightings.countSightings(key)
              / campaign.sightings.storedCounts.getOrDefault(key, 1);
      sightingCounts.merge(matrix.getGroupId(finding), share, Double::sum);
      if (finding.retained != null) {
        maskedCounts.merge(matrix.getGroupId(new GroupMember(finding, true)), share, Double::sum);
      }
    }
    // A finding counts for the group of its masked case only if that group has no other.
    maskedCounts.forEach(sightingCounts::putIfAbsent);
  }

  /** Returns the campaign's cases or its masked cases, in order of publication. */
  List<CaseSummary> listCases(boolean masked) {
    return GroupMember.listMembers(state, campaign.caseIds).stream()
        .filter(member -> member.masked() == masked)
        .map(
            member ->
                ReportView.summarizeCase(
                    state, member, backdating.findReportedResult(member).orElse(null)))
        .toList();
  }

  /** Returns the groups that the campaign shows or retests, by status and then oldest first. */
  List<GroupSummary> listGroups() {
    return matrix.listGroups().stream()
        .filter(group -> group.hasColumn(campaign))
        .map(this::summarizeGroup)
        .sorted(
            Comparator.comparing(GroupSummary::status)
                .thenComparingInt(group -> group.id().length())
                .thenComparing(GroupSummary::id))
        .toList();
  }

  private GroupSummary summarizeGroup(GroupHistory group) {
    GroupHistory.Column column = group.getColumn(campaign);
    List<GroupMember> cases = sortCases(column.members());
    GroupMember example = selectExample(group, cases);
    Cause cause =
        example.findCause().orElseGet(() -> describeUnclassifiedFinding(example.finding()));
    boolean isProvisional = GroupRules.isProvisional(group.id) && example.findCause().isEmpty();
    GroupStatus status = group.computeStatus(campaign);
    if (isProvisional && status == GroupStatus.STILL_FAILING && hasOnlyLaterFindings(column)) {
      status = GroupStatus.NEW;
    }
    if (isProvisional
        && status == GroupStatus.NEW
        && wasReportedOnSameBuild(example.getAnomaly())) {
      status = GroupStatus.STILL_FAILING;
    }
    Boolean isIntroduced = status.isFailing() ? backdating.decideIntroduced(column) : null;
    List<CampaignRecord> goodCampaigns =
        status == GroupStatus.FIXED ? group.listGoodCampaigns(campaign) : List.of();
    GroupHistory.RegressionRange range = group.computeRange(campaign);
    List<RetestSummary> caseRetests = new ArrayList<>();
    Map<String, RetestSummary.Result> pendingRetests = new TreeMap<>();
    for (RetestRecord retest : column.retests()) {
      GroupMember member = GroupMember.fromRetest(state, retest);
      RetestSummary.Result result = summarizeResult(retest);
      if (member.isCase()) {
        BaselineResult baseline =
            backdating
                .findReportedResult(member)
                .filter(unused -> retest.getVerdict() == Verdict.REPRODUCED)
                .orElse(null);
        caseRetests.add(
            new RetestSummary(
                ReportView.summarizeCase(state, member, baseline), member.masked(), result));
      } else if (result != null) {
        pendingRetests.put(member.getId(), result);
      }
    }
    caseRetests.sort(
        Comparator.comparingDouble(each -> each.retestedCase().publishedAfterSeconds()));
    return new GroupSummary(
        group.id,
        succession.listFormerIds(group),
        succession.listEmptiedIds(group),
        isProvisional,
        example.getAnomaly(),
        cause.title(),
        cause.description(),
        status,
        group.computeVerdict(campaign),
        isIntroduced,
        listDecisions(group, status, isIntroduced),
        succession.isMuted(group),
        succession.getNote(group),
        group.getFirstCampaign().getId(),
        range.lastGood(),
        range.firstBad(),
        goodCampaigns.isEmpty() ? null : goodCampaigns.get(goodCampaigns.size() - 1).getBuild(),
        goodCampaigns.stream()
            .skip(1)
            .anyMatch(
                earlier ->
                    earlier.wasDeliveredBefore(campaign)
                        && group.computeStatus(earlier) == GroupStatus.FIXED),
        Math.round(sightingCounts.getOrDefault(group.id, 0.0)),
        cases.stream().filter(member -> !member.masked()).map(GroupMember::getId).toList(),
        cases.stream().filter(GroupMember::masked).map(GroupMember::getId).toList(),
        caseRetests,
        listPendingIds(group),
        pendingRetests);
  }

  private List<GateDecision> listDecisions(
      GroupHistory group, GroupStatus status, @Nullable Boolean isIntroduced) {
    List<GateDecision> decisions = new ArrayList<>();
    if (succession.isMuted(group)) {
      return decisions;
    }
    Verdict verdict = group.computeVerdict(campaign);
    for (FailOn failOn : FailOn.values()) {
      boolean isSelected =
          switch (failOn) {
            case NEW -> status == GroupStatus.NEW;
            case REGRESSED -> status == GroupStatus.REGRESSED;
            case INTRODUCED -> Boolean.TRUE.equals(isIntroduced);
            case ANY -> status.isFailing();
          };
      if (isSelected) {
        decisions.add(new GateDecision(failOn, ExitStatus.FAILED, "no waiver covers it"));
      } else if (status == GroupStatus.INCONCLUSIVE && verdict != Verdict.ABSENT) {
        String reason =
            verdict == Verdict.UNDECIDABLE
                ? "replay cannot decide it, and a lapse needs more fuzzing"
                : "its retest gave no evidence or did not finish";
        decisions.add(new GateDecision(failOn, ExitStatus.INCONCLUSIVE, reason));
      } else if (status.isFailing()
          && isIntroduced == null
          && (failOn == FailOn.INTRODUCED
              || (failOn == FailOn.NEW
                  && VariantEvidence.hasUnverifiedVariant(state, group, campaign)))) {
        String reason = "no replay on a baseline shows whether this build introduced it";
        decisions.add(new GateDecision(failOn, ExitStatus.INCONCLUSIVE, reason));
      }
    }
    return decisions;
  }

  /** Returns whether a changed build has fixed every earlier finding of a provisional group. */
  private boolean hasOnlyLaterFindings(GroupHistory.Column column) {
    return campaign.hasUnreportedBuild(state)
        && !column.retests().isEmpty()
        && column.retests().stream()
            .allMatch(retest -> matrix.evaluateRetest(retest) == Verdict.ABSENT);
  }

  /** Whether a night leaves some finding of a known type unreduced is a matter of chance. */
  private boolean wasReportedOnSameBuild(String anomaly) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(
            earlier ->
                earlier.header.index() < campaign.header.index()
                    && earlier.wasDeliveredBefore(campaign)
                    && earlier.hasSameBuild(campaign))
        .flatMap(
            earlier ->
                Stream.concat(
                    state.listFindings(earlier.findingIds).stream().filter(earlier::hasReported),
                    earlier.retests.values().stream()
                        .filter(retest -> retest.getVerdict() == Verdict.REPRODUCED)
                        .map(retest -> state.getFinding(retest.task().findingId()))))
        .anyMatch(finding -> finding.upload.anomaly().equals(anomaly));
  }

  /**
   * Returns the member that names the group: a case if there is one, of this campaign if possible.
   */
  private GroupMember selectExample(GroupHistory group, List<GroupMember> ownCases) {
    if (!ownCases.isEmpty()) {
      return ownCases.get(0);
    }
    List<GroupMember> members = group.listMembers(campaign.header.index() + 1);
    List<GroupMember> retested =
        group.getColumn(campaign).retests().stream()
            .map(retest -> GroupMember.fromRetest(state, retest))
            .toList();
    return Stream.of(sortCases(retested), sortCases(members), members, retested)
        .flatMap(List::stream)
        .min(
            Comparator.comparing((GroupMember member) -> member.findCause().isEmpty())
                .thenComparing(member -> member.finding().hasUnclassifiedCase()))
        .orElseThrow();
  }

  /** An earlier pending finding stays pending until it is absent, has lapsed or has a successor. */
  private List<String> listPendingIds(GroupHistory group) {
    GroupHistory.Column column = group.getColumn(campaign);
    Stream<FindingRecord> carried =
        column.retests().stream()
            .filter(
                retest ->
                    retest.getVerdict() != Verdict.ALLOWED
                        && matrix.evaluateRetest(retest) != Verdict.ABSENT
                        && retest.findSuccessor(state).isEmpty())
            .filter(
                retest ->
                    matrix.evaluateRetest(retest) != Verdict.UNDECIDABLE
                        || !group.hasLapsed(campaign))
            .map(retest -> state.getFinding(retest.task().findingId()));
    return Stream.concat(carried, column.members().stream().map(GroupMember::finding))
        .filter(finding -> finding.publishedCase == null)
        .map(finding -> finding.id)
        .toList();
  }

  private RetestSummary.@Nullable Result summarizeResult(RetestRecord retest) {
    TaskResult.Retested result = retest.result();
    if (result == null) {
      return null;
    }
    Verdict verdict = matrix.evaluateRetest(retest);
    return new RetestSummary.Result(
        switch (verdict) {
          case REPRODUCED -> CaseVerdict.STILL_FAILING;
          case ABSENT, ALLOWED ->
              retest.isConfirmedAbsent() ? CaseVerdict.FIXED : CaseVerdict.ABSENT;
          case OTHER_FAILURE, UNUSABLE, UNDECIDABLE -> CaseVerdict.INCONCLUSIVE;
        },
        result.verdict() == Verdict.ABSENT && verdict != Verdict.ABSENT
            ? "the control did not reproduce the failure"
            : result.reason(),
        result.replays(),
        result.controlReplays());
  }

  /** The case that shows a group to be introduced precedes any other. */
  private List<GroupMember> sortCases(List<GroupMember> members) {
    return members.stream()
        .filter(GroupMember::isCase)
        .sorted(
            Comparator.comparing((GroupMember member) -> !backdating.isAbsentOnBaseline(member))
                .thenComparing(BEST_CASE_ORDER))
        .toList();
  }

  private static Cause describeUnclassifiedFinding(FindingRecord finding) {
    return new Cause(
        "",
        "",
        finding.upload.anomaly() + "; not reduced",
        "A recorded history shows the failure, but no replay has yet shown what it needs.");
  }
}
