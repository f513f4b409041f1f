package isofarm.report.html;

import static isofarm.report.table.Formats.formatCount;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.CampaignTables;
import isofarm.report.table.Fact;
import isofarm.report.table.Formats;
import isofarm.report.table.GroupRow;
import java.util.List;

/**
 * A campaign as its page shows it.
 *
 * @param bestCases the cases that the page shows in full
 * @param includesHistories whether the schedules of target failures can be downloaded
 */
public record CampaignView(
    CampaignReport report,
    ReportVerdict verdict,
    List<CaseView> bestCases,
    boolean includesHistories) {

  /** Describes what a campaign that has not ended is doing. */
  public String describeProgress() {
    CampaignSummary summary = report.summary();
    return switch (summary.state()) {
      case QUEUED -> "Waiting for a worker slot or for an earlier campaign.";
      case FUZZING -> "Fuzzing (" + CampaignTables.describeLimit(summary) + ").";
      default -> "Fuzzing has ended; waiting for " + CampaignTables.describeDrain(summary) + ".";
    };
  }

  public List<Fact> listHeadlineFigures() {
    CampaignTotals totals = report.summary().totals();
    long openCount =
        GroupRow.listGroups(report).stream()
            .filter(row -> row.isOpen() && !row.group().provisional())
            .count();
    return List.of(
        new Fact("Failing groups", formatCount(openCount)),
        new Fact("Pending findings", formatCount(report.pending().size())),
        new Fact("Target failures", formatCount(totals.targetFailureCount())),
        new Fact("Transactions", formatCount(totals.statistics().transactionCount())),
        new Fact("Commit rate", Formats.formatShare(totals.statistics().computeCommitRate())),
        new Fact("Seeds", formatCount(totals.seedCount())),
        new Fact("Fuzzing time", Formats.formatSeconds(totals.fuzzSeconds())));
  }
}
