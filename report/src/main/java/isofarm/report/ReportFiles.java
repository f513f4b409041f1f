package isofarm.report;

import static java.util.Objects.requireNonNull;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.ReportSource;
import isofarm.api.report.TargetFailureSummary;
import isofarm.base.Json;
import isofarm.config.Protocol;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import isofarm.report.ci.JunitReport;
import isofarm.report.ci.MarkdownReport;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.export.ExportFormat;
import isofarm.report.html.CampaignView;
import isofarm.report.html.CaseView;
import isofarm.report.html.CaseViews;
import isofarm.report.table.Fact;
import isofarm.report.table.GroupRow;
import isofarm.report.table.ReportPaths;
import isofarm.report.text.CaseText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The files of one campaign's report. Each is listed before the files that refer to it. */
final class ReportFiles {
  /** The number of groups whose best case the summaries show in full. */
  private static final int INLINE_CASE_LIMIT = 20;

  /** How stale the counts of a running campaign may be in the summaries for people. */
  private static final int SUMMARY_INTERVAL_SECONDS = 5;

  private final ReportSource source;
  private final ReportContext context;
  private final CampaignReport report;
  private final boolean includesHistories;
  private final List<GroupRow> groups;
  private final CaseViews views;
  private final Set<String> shownIds = new HashSet<>();
  private final List<ReportFile> files = new ArrayList<>();

  ReportFiles(
      ReportSource source,
      ReportContext context,
      CampaignReport report,
      boolean includesHistories) {
    this.source = source;
    this.context = context;
    this.report = report;
    this.includesHistories = includesHistories;
    this.groups = GroupRow.listGroups(report);
    groups.forEach(row -> row.cases().forEach(summary -> shownIds.add(summary.id())));
    this.views = new CaseViews(context.replayCommand(), includesHistories);
  }

  List<ReportFile> listFiles() throws IOException, InterruptedException {
    // A campaign has one target, so one fetched case gives the protocol of all its cases.
    Map<String, Protocol> protocolsByCampaign = new HashMap<>();
    for (GroupRow row : groups) {
      for (CaseSummary summary : row.cases()) {
        Protocol protocol = protocolsByCampaign.get(summary.campaignId());
        if (protocol == null) {
          protocol =
              context
                  .schedules()
                  .findCase(summary)
                  .map(stored -> stored.origin().target().protocol())
                  .orElse(null);
          if (protocol == null) {
            continue;
          }
          protocolsByCampaign.put(summary.campaignId(), protocol);
        }
        addCaseFiles(summary, row, protocol);
      }
    }
    Map<String, GroupRow> rowsByPendingId = new HashMap<>();
    groups.forEach(row -> row.group().pendingIds().forEach(id -> rowsByPendingId.put(id, row)));
    for (FindingSummary finding : report.pending()) {
      addPendingFiles(finding, requireNonNull(rowsByPendingId.get(finding.id())));
    }
    groups.forEach(this::addGroupPage);
    if (includesHistories) {
      report.targetFailures().forEach(this::addFailureSchedule);
    }
    addSummaries();
    return files;
  }

  private void addCaseFiles(CaseSummary summary, GroupRow row, Protocol protocol) {
    String id = summary.id();
    Object version = List.of(summary.group(), summary.version());
    ReportFile.Renderer<Case> fetcher = () -> context.schedules().getCase(summary);
    files.add(
        new ReportFile(
            ReportPaths.getCaseFile(id),
            version,
            () -> CaseFormat.encodeCase(fetcher.renderContent())));
    if (summary.confirmedSize() != null) {
      files.add(
          new ReportFile(
              ReportPaths.getConfirmedCaseFile(id),
              summary,
              () -> CaseFormat.encodeCase(source.getConfirmedCase(id))));
    }
    // A masked case that the report shows adds its file itself.
    if (summary.retainedSize() != null
        && !shownIds.contains(CaseSummary.parseFindingId(id) + CaseSummary.MASKED_SUFFIX)) {
      files.add(
          new ReportFile(
              ReportPaths.getRetainedFile(id),
              summary,
              () -> CaseFormat.encodeCase(source.getRetestCase(id, /* retained= */ true))));
    }
    for (ExportFormat format : ExportFormat.listFormats(protocol)) {
      files.add(
          ReportFile.ofText(
              ReportPaths.getExportFile(id, format.getExtension()),
              version,
              () -> format.exportCase(fetcher.renderContent())));
    }
    addHistory(id);
    files.add(
        ReportFile.ofText(
            ReportPaths.getCasePage(id),
            List.of(summary, computePageVersion(row), row.cases().size()),
            () -> renderPage(views.viewCase(fetcher.renderContent(), summary, row))));
  }

  private void addGroupPage(GroupRow row) {
    files.add(
        ReportFile.ofText(
            ReportPaths.getGroupPage(row.group().id()),
            List.of(computePageVersion(row), row.cases(), row.group().pendingIds()),
            () -> context.pages().renderGroup(row, report)));
  }

  /** Omits the counts of a group, which change at every poll of a running campaign. */
  private Object computePageVersion(GroupRow row) {
    return List.of(
        row.group().id(),
        row.group().title(),
        row.describeStatus(),
        row.group().note(),
        row.listFacts(),
        includesHistories);
  }

  private void addPendingFiles(FindingSummary finding, GroupRow row) {
    String id = finding.id();
    addHistory(id);
    if (includesHistories) {
      files.add(
          new ReportFile(
              ReportPaths.getPendingFile(id),
              finding.bestVersion(),
              () -> encodeBestSchedule(finding)));
    }
    files.add(
        ReportFile.ofText(
            ReportPaths.getPendingPage(id),
            List.of(finding, computePageVersion(row)),
            () ->
                renderPage(
                    views.viewFinding(
                        finding,
                        row,
                        context.schedules().findShortSchedule(finding).orElse(null)))));
  }

  private void addHistory(String id) {
    if (includesHistories) {
      files.add(
          new ReportFile(
              ReportPaths.getHistoryFile(id),
              CaseSummary.parseFindingId(id),
              () -> source.downloadFinding(id)));
    }
  }

  private void addFailureSchedule(TargetFailureSummary failure) {
    files.add(
        new ReportFile(
            ReportPaths.getFailureSchedule(failure.index()),
            failure.seed(),
            () -> encodeFailureSchedule(failure)));
  }

  private void addSummaries() {
    ReportVerdict verdict = ReportVerdict.judgeReport(report, context.failOn());
    files.add(
        ReportFile.ofText(
            ReportPaths.JSON,
            List.of(report, includesHistories),
            () ->
                new ReportJson(context.schedules(), includesHistories)
                    .renderReport(report, verdict)));
    CampaignSummary summary = report.summary();
    Object version =
        includesHistories
            ? report
            : List.of(
                report.cases(),
                summary.state(),
                (long) summary.elapsedSeconds() / SUMMARY_INTERVAL_SECONDS);
    files.add(
        ReportFile.ofText(
            ReportPaths.JUNIT,
            version,
            () -> JunitReport.renderReport(report, context.failOn(), renderCaseTexts())));
    files.add(
        ReportFile.ofText(
            ReportPaths.MARKDOWN,
            version,
            () -> MarkdownReport.renderReport(report, verdict, renderCaseTexts())));
    files.add(ReportFile.ofText(ReportPaths.INDEX, version, () -> renderIndex(verdict)));
  }

  private String renderIndex(ReportVerdict verdict) throws IOException, InterruptedException {
    List<CaseView> bestCases = new ArrayList<>();
    for (GroupRow row : listInlineGroups()) {
      CaseSummary best = row.findBestCase().orElseThrow();
      context
          .schedules()
          .findCase(best)
          .ifPresent(stored -> bestCases.add(views.viewCase(stored, best, row)));
    }
    return context
        .pages()
        .renderCampaign(new CampaignView(report, verdict, bestCases, includesHistories));
  }

  private Map<String, String> renderCaseTexts() throws IOException, InterruptedException {
    Map<String, String> textsByGroup = new HashMap<>();
    for (GroupRow row : listInlineGroups()) {
      CaseSummary best = row.findBestCase().orElseThrow();
      // These texts are pasted into tickets, so they get the most portable command.
      List<Fact> commands =
          context.replayCommand().listPageCommands(best.id(), ReportPaths.getCaseFile(best.id()));
      String command = commands.get(commands.size() - 1).value();
      textsByGroup.put(
          row.group().id(),
          context
              .schedules()
              .findCase(best)
              .map(stored -> CaseText.renderBestCase(stored, row, command))
              .orElse("No replica has case " + best.id() + "."));
    }
    return textsByGroup;
  }

  private List<GroupRow> listInlineGroups() {
    return groups.stream()
        .filter(row -> row.isOpen() && !row.cases().isEmpty())
        .limit(INLINE_CASE_LIMIT)
        .toList();
  }

  private String renderPage(CaseView view) {
    return context.pages().renderCase(view, report);
  }

  private byte[] encodeBestSchedule(FindingSummary summary)
      throws IOException, InterruptedException {
    byte[] original = source.downloadFinding(summary.id());
    if (summary.checkpointCount() == 0) {
      // The best schedule is still the whole history, which is slow to fetch and encode again.
      return original;
    }
    Finding finding = FindingFormat.decodeFinding(original);
    return FindingFormat.encodeFinding(
        new Finding(finding.origin(), source.getBestSchedule(summary.id())));
  }

  private byte[] encodeFailureSchedule(TargetFailureSummary failure)
      throws IOException, InterruptedException {
    byte[] encoded = source.downloadTargetFailure(report.summary().id(), failure.index());
    return Json.MAPPER.writeValueAsBytes(StepCodec.decodeSteps(encoded));
  }
}
