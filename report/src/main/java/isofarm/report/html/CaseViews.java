package isofarm.report.html;

import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.report.export.ExportFormat;
import isofarm.report.table.CaseFacts;
import isofarm.report.table.Fact;
import isofarm.report.table.Formats;
import isofarm.report.table.GroupRow;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the views of one report's cases and pending findings. */
public final class CaseViews {
  private final ReplayCommand replayCommand;
  private final boolean includesHistories;

  public CaseViews(ReplayCommand replayCommand, boolean includesHistories) {
    this.replayCommand = replayCommand;
    this.includesHistories = includesHistories;
  }

  public CaseView viewCase(Case shownCase, CaseSummary summary, GroupRow row) {
    List<Fact> facts = new ArrayList<>(CaseFacts.listFacts(shownCase, summary));
    if (!row.describeRetest().isEmpty()) {
      facts.add(0, new Fact("Group's retest", row.describeRetest()));
    }
    facts.add(0, new Fact("Group", row.group().description()));
    if (!row.describeRegressionRange().isEmpty()) {
      facts.add(1, new Fact("Since", row.describeRegressionRange()));
    }
    if (!row.group().note().isEmpty()) {
      facts.add(new Fact("Note", row.group().note()));
    }
    return new CaseView(
        summary.id(),
        row.group().title(),
        List.of(
            row.group().muted() ? "muted" : row.group().status().toString(),
            summary.label().toString()),
        "Case "
            + summary.id()
            + " of group "
            + row.group().id()
            + ": "
            + CaseFacts.describeFailure(shownCase.counterexample().failure())
            + ", "
            + CaseFacts.describeStrength(shownCase),
        ScheduleView.viewSchedule(shownCase.counterexample()),
        facts,
        replayCommand.formatForCase(summary.id()),
        listDownloads(shownCase, summary),
        row.cases().stream()
            .filter(other -> !other.id().equals(summary.id()))
            .map(CaseViews::linkCase)
            .toList(),
        shownCase.targetLog());
  }

  public CaseView viewFinding(FindingSummary finding, @Nullable Counterexample bestSchedule) {
    String bestFile = ReportPaths.getPendingFile(finding.id());
    return new CaseView(
        finding.id(),
        finding.anomaly(),
        List.of(finding.state().toString()),
        "Pending finding "
            + finding.id()
            + ": the best schedule so far has "
            + Formats.formatSize(finding.bestSize()),
        bestSchedule == null ? null : ScheduleView.viewSchedule(bestSchedule),
        CaseFacts.listFacts(finding),
        includesHistories ? replayCommand.formatForFile(bestFile) : "",
        includesHistories
            ? List.of(new Link("Best schedule", bestFile), linkHistory(finding.id()))
            : List.of(),
        List.of(),
        "");
  }

  private List<Link> listDownloads(Case shownCase, CaseSummary summary) {
    String id = summary.id();
    List<Link> links = new ArrayList<>(List.of(new Link("Case file", ReportPaths.getCaseFile(id))));
    if (summary.confirmedSize() != null) {
      links.add(new Link("Smallest confirmed case", ReportPaths.getConfirmedCaseFile(id)));
    }
    for (ExportFormat format : ExportFormat.listFormats(shownCase.origin().target().protocol())) {
      links.add(
          new Link(format.getDescription(), ReportPaths.getExportFile(id, format.getExtension())));
    }
    if (includesHistories) {
      links.add(linkHistory(id));
    }
    return links;
  }

  private static Link linkHistory(String findingId) {
    return new Link("Full history", ReportPaths.getHistoryFile(findingId));
  }

  private static Link linkCase(CaseSummary summary) {
    return new Link(
        summary.id() + ": " + summary.label() + ", " + Formats.formatSize(summary.size()),
        ReportPaths.getCasePage(summary.id()));
  }
}
