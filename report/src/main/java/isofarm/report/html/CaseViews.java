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
import java.util.stream.Stream;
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
    List<Fact> facts = new ArrayList<>(row.listFacts());
    facts.addAll(CaseFacts.listFacts(shownCase, summary));
    return new CaseView(
        summary.id(),
        row.group(),
        row.group().title(),
        Stream.of(
                row.describeStatus(),
                summary.label().toString(),
                summary.isMasked() ? "masked" : "")
            .filter(badge -> !badge.isEmpty())
            .toList(),
        "Case "
            + summary.id()
            + " of group "
            + row.group().id()
            + ": "
            + CaseFacts.describeFailure(shownCase.counterexample().failure())
            + ", "
            + CaseFacts.describeStrength(shownCase),
        CaseFacts.listRemarks(shownCase, summary, row),
        ScheduleView.viewSchedule(shownCase.counterexample()),
        facts,
        replayCommand.listPageCommands(summary.id(), ReportPaths.getCaseFile(summary.id())),
        listDownloads(shownCase, summary),
        row.cases().stream()
            .filter(other -> !other.id().equals(summary.id()))
            .map(Link::forCase)
            .toList(),
        shownCase.targetLog());
  }

  public CaseView viewFinding(
      FindingSummary finding, GroupRow row, @Nullable Counterexample bestSchedule) {
    String bestFile = ReportPaths.getPendingFile(finding.id());
    return new CaseView(
        finding.id(),
        row.group(),
        finding.anomaly(),
        List.of(row.describeStatus(), finding.state().toString()),
        "Pending finding "
            + finding.id()
            + ": the best schedule so far has "
            + Formats.formatSize(finding.bestSize()),
        List.of(),
        bestSchedule == null ? null : ScheduleView.viewSchedule(bestSchedule),
        CaseFacts.listFacts(finding),
        includesHistories ? replayCommand.listPageCommands(finding.id(), bestFile) : List.of(),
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
}
