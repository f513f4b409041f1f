package isofarm.coordinator.state;

import isofarm.api.report.GroupSummary;
import isofarm.api.report.RetestSummary;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the verdict matrix to the groups of one campaign's report. */
final class GroupView {
  private static final Comparator<FindingRecord> BEST_CASE_ORDER =
      Comparator.comparing((FindingRecord finding) -> finding.getCase().label() == Label.FLAKY)
          .thenComparing(finding -> finding.getCase().label())
          .thenComparing(finding -> finding.getCase().schedule().size())
          .thenComparingDouble(finding -> finding.publishedAfterSeconds);

  private final FarmState state;
  private final CampaignRecord campaign;
  private final VerdictMatrix matrix;
  private final Map<String, Double> sightingCounts = new HashMap<>();

  GroupView(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    matrix = new VerdictMatrix(state, campaign.getCampaign().name());
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      String key = finding.upload.fingerprint().key();
      double share =
          (double) campaign.sightings.countSightings(key)
              / state.getBacklog(campaign).countFindings(key);
      sightingCounts.merge(matrix.getGroupId(finding), share, Double::sum);
    }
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
    List<FindingRecord> cases = sortCases(column.findings());
    FindingRecord example = selectExample(group, cases);
    Cause cause = example.findLatestCause().orElseGet(() -> describeUnclassifiedFinding(example));
    List<GroupRecord> records =
        Stream.concat(Stream.of(group.id), group.formerIds.stream())
            .map(state.groups::get)
            .filter(Objects::nonNull)
            .toList();
    GroupHistory.RegressionRange range = group.computeRange(campaign);
    List<RetestSummary> caseRetests = new ArrayList<>();
    Map<String, RetestSummary.Result> pendingRetests = new TreeMap<>();
    for (RetestRecord retest : column.retests()) {
      FindingRecord finding = state.getFinding(retest.task().findingId());
      RetestSummary.Result result = summarizeResult(retest);
      if (finding.publishedCase != null) {
        caseRetests.add(
            new RetestSummary(
                ReportView.summarizeCase(state, finding), retest.task().retained(), result));
      } else if (result != null) {
        pendingRetests.put(finding.id, result);
      }
    }
    caseRetests.sort(
        Comparator.comparingDouble(each -> each.retestedCase().publishedAfterSeconds()));
    return new GroupSummary(
        group.id,
        listFormerIds(group),
        example.publishedCase == null ? example.upload.anomaly() : example.getCaseAnomaly(),
        cause.title(),
        cause.description(),
        group.computeStatus(campaign),
        group.computeVerdict(campaign),
        records.stream().map(each -> each.muted).filter(Objects::nonNull).findFirst().orElse(false),
        records.stream()
            .map(each -> each.note)
            .filter(note -> !note.isEmpty())
            .findFirst()
            .orElse(""),
        group.getFirstCampaign().getId(),
        range.lastGood(),
        range.firstBad(),
        Math.round(sightingCounts.getOrDefault(group.id, 0.0)),
        cases.stream().map(finding -> finding.id).toList(),
        caseRetests,
        listPendingIds(column),
        pendingRetests);
  }

  private List<String> listFormerIds(GroupHistory group) {
    Stream<String> mergedIds =
        state.groups.values().stream()
            .filter(other -> other.mergedInto != null)
            .map(other -> other.id)
            .filter(id -> GroupRules.resolveMerges(state, id).equals(group.id));
    return Stream.concat(mergedIds, group.formerIds.stream()).sorted().toList();
  }

  /**
   * Returns the finding that names the group: a case if there is one, of this campaign if possible.
   */
  private FindingRecord selectExample(GroupHistory group, List<FindingRecord> ownCases) {
    if (!ownCases.isEmpty()) {
      return ownCases.get(0);
    }
    List<FindingRecord> findings = new ArrayList<>(group.listFindings(campaign.header.index() + 1));
    group
        .getColumn(campaign)
        .retests()
        .forEach(retest -> findings.add(state.getFinding(retest.task().findingId())));
    return Stream.concat(sortCases(findings).stream(), findings.stream())
        .min(
            Comparator.comparing((FindingRecord finding) -> finding.findLatestCause().isEmpty())
                .thenComparing(FindingRecord::hasUnclassifiedCase))
        .orElseThrow();
  }

  /** An earlier pending finding stays pending until it is absent or has a successor. */
  private List<String> listPendingIds(GroupHistory.Column column) {
    Stream<FindingRecord> carried =
        column.retests().stream()
            .filter(
                retest ->
                    retest.getVerdict() != Verdict.ABSENT && retest.findSuccessor(state).isEmpty())
            .map(retest -> state.getFinding(retest.task().findingId()));
    return Stream.concat(carried, column.findings().stream())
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
          case ABSENT -> retest.isConfirmedAbsent() ? CaseVerdict.FIXED : CaseVerdict.ABSENT;
          case OTHER_FAILURE, UNUSABLE -> CaseVerdict.INCONCLUSIVE;
        },
        verdict == result.verdict() ? result.reason() : "the control did not reproduce the failure",
        result.replays(),
        result.controlReplays());
  }

  private static List<FindingRecord> sortCases(List<FindingRecord> findings) {
    return findings.stream()
        .filter(finding -> finding.publishedCase != null)
        .sorted(BEST_CASE_ORDER)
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
