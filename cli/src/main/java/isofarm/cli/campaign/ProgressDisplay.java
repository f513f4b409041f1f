package isofarm.cli.campaign;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.report.table.CampaignTables;
import isofarm.report.table.Formats;
import java.util.HashSet;
import java.util.Set;

/** Shows a campaign's progress on standard error. */
final class ProgressDisplay {
  private final StatusLine statusLine = new StatusLine();
  private final Set<String> announcedCaseIds = new HashSet<>();

  void showReport(CampaignReport report) {
    for (CaseSummary published : report.cases()) {
      if (announcedCaseIds.add(published.id())) {
        eraseStatus();
        System.err.println(
            "published "
                + published.id()
                + " after "
                + Formats.formatSeconds(published.publishedAfterSeconds())
                + ": "
                + published.label()
                + " "
                + published.anomaly()
                + ", "
                + Formats.formatSize(published.size()));
      }
    }
    CampaignSummary summary = report.summary();
    if (summary.state() == CampaignState.QUEUED) {
      showStatus("queued: waiting for a worker with a free slot, or for an earlier campaign");
      return;
    }
    showStatus(
        summary.state()
            + " "
            + Formats.formatSeconds(summary.elapsedSeconds())
            + " ("
            + CampaignTables.describeLimit(summary)
            + "): "
            + String.join(
                ", ",
                Formats.formatCount(summary.totals().seedCount(), "seed"),
                Formats.formatCount(
                    summary.totals().statistics().transactionCount()
                        + summary.runningTransactionCount(),
                    "transaction"),
                Formats.formatCount(summary.caseCount(), "case"),
                report.pending().size() + " pending")
            + (summary.state() == CampaignState.DRAINING
                ? ", waiting for " + CampaignTables.describeDrain(summary)
                : ""));
  }

  void showStatus(String status) {
    statusLine.showStatus(status);
  }

  void eraseStatus() {
    statusLine.eraseStatus();
  }
}
