package isofarm.report.text;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.RetestSummary;
import isofarm.api.report.TargetFailureSummary;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.ReplayCounts;
import isofarm.report.Cases;
import isofarm.report.FakeSource;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.ReplayCommand;
import isofarm.verdict.FailOn;
import java.util.List;
import org.junit.jupiter.api.Test;

class SummaryTextTest {
  private final FakeSource source = new FakeSource();

  @Test
  void groupsAreOrderedByStatusThenSize() throws Exception {
    RetestSummary.Result fixed =
        new RetestSummary.Result(
            CaseVerdict.FIXED, "", new ReplayCounts(20, 0), new ReplayCounts(20, 20));
    source.publishCase(Cases.createCase("quiet", Cases.WRITE_SKEW), GroupStatus.NEW, true);
    source.addRetest(Cases.createCase("old", Cases.WRITE_SKEW), GroupStatus.FIXED, fixed);
    source.publishCase(
        Cases.createCase("large", Cases.WRITE_SKEW.replace("1 COMMIT", "1 PUT z 3\n1 COMMIT")),
        GroupStatus.NEW,
        false);
    source.publishCase(Cases.createCase("small", Cases.LOST_UPDATE), GroupStatus.NEW, false);

    assertThat(renderSummary())
        .containsSubsequence(
            "group-small",
            "group-large",
            "group-old",
            "fixed (0 of 20; old build 20 of 20)",
            "group-quiet")
        .endsWith("Anomalies found: 2 new groups. Fixed: 1 group.\n");
    assertThat(ReportText.renderCases(source, source.createReport(), ReplayCommand.FOR_DASHBOARD))
        .containsSubsequence("Case small", "Case large")
        .doesNotContain("Case old", "Case quiet");
  }

  @Test
  void summaryListsSeedsPendingFindingsAndTargetFailures() {
    source.addPendingGroup(Cases.createCase("a", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    source.targetFailures.add(
        new TargetFailureSummary(
            0, "exit\u001b 139", 4, 7, "node1", "started\nan unrelated line\n"));

    assertThat(renderSummary())
        .containsSubsequence(
            "100 issued, 100 completed, 2 reassigned",
            "Pending findings",
            "shrinking",
            "Target failures",
            "exit\\x1b 139")
        .doesNotContain("an unrelated line");
  }

  @Test
  void statusOf400WorkersIsShortAndShowsLostWorkerFirst() {
    String text = StatusText.renderStatus(source.getStatus(), false);

    assertThat(text)
        .containsSubsequence(
            "connection refused",
            "worker-399  lost",
            "worker-0 ",
            "380 more",
            "399 live workers with 3,192 slots",
            "nightly-1");
    assertThat(StatusText.renderStatus(source.getStatus(), true).lines()).hasSizeGreaterThan(400);
  }

  private String renderSummary() {
    CampaignReport report = source.createReport();
    return ReportText.renderSummary(report, ReportVerdict.judgeReport(report, List.of(FailOn.ANY)));
  }
}
