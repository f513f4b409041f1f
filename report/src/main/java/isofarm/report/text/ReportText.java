package isofarm.report.text;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.api.ApiException;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.ReportSource;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.CampaignTables;
import isofarm.report.table.ControlCharacters;
import isofarm.report.table.Fact;
import isofarm.report.table.GroupRow;
import isofarm.report.table.ReplayCommand;
import java.util.List;
import java.util.Locale;

/** The terminal form of a campaign's report. */
public final class ReportText {
  private static final int CASE_LIMIT = 10;

  private ReportText() {}

  /** Renders the best case of the first ten failing groups that are not muted. */
  public static String renderCases(
      ReportSource source, CampaignReport report, ReplayCommand replayCommand)
      throws InterruptedException {
    List<GroupRow> rows =
        GroupRow.listGroups(report).stream()
            .filter(GroupRow::isOpen)
            .filter(row -> !row.cases().isEmpty())
            .limit(CASE_LIMIT)
            .toList();
    StringBuilder text = new StringBuilder();
    for (GroupRow row : rows) {
      CaseSummary summary = row.findBestCase().orElseThrow();
      String command = replayCommand.formatForCase(summary.id());
      try {
        text.append(CaseText.renderBestCase(source.getCase(summary.id()), row, command));
      } catch (ApiException e) {
        if (!e.isBlobLost()) {
          throw e;
        }
        text.append(escapeLine(summary.id() + ": " + e.getMessage()));
      }
      text.append('\n');
    }
    return text.toString();
  }

  /** Renders what the campaign covered, its tables, and last the verdict's reason. */
  public static String renderSummary(CampaignReport report, ReportVerdict verdict) {
    CampaignSummary summary = report.summary();
    StringBuilder text = new StringBuilder();
    text.append(
        escapeLine("Campaign " + summary.name() + " (" + summary.id() + "): " + summary.state()));
    text.append("\n  ").append(escapeLine(CampaignTables.describeCampaign(summary))).append('\n');
    for (Fact fact : CampaignTables.listFacts(report, /* includesCommands= */ true)) {
      text.append(String.format(Locale.ROOT, "  %-13s %s\n", fact.label(), fact.value()));
    }
    CampaignTables.listTables(report)
        .forEach(table -> text.append('\n').append(TableText.renderTable(table)));
    return text.append('\n')
        .append(ControlCharacters.escapeLog(verdict.reason()))
        .append('\n')
        .toString();
  }
}
