package isofarm.report;

import isofarm.api.ApiException;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.ReportSource;
import isofarm.base.DurableFiles;
import isofarm.base.InconclusiveException;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.report.html.PageMode;
import isofarm.report.html.Pages;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a directory up to date with a campaign's report. Each file is replaced atomically, only
 * when its content changed, and before any file that refers to it. Not thread-safe.
 */
public final class ReportWriter {
  private static final Pattern PAGE_NAME =
      Pattern.compile(
          "(g\\d+|u\\p{XDigit}{8}|c\\d+-\\p{XDigit}{12}("
              + CaseSummary.MASKED_SUFFIX
              + ")?)\\.html");

  private final ReportSource source;
  private final Path directory;
  private final ReportContext context;
  private final Map<String, Object> writtenVersions = new HashMap<>();

  public ReportWriter(
      ReportSource source, Path directory, ReplayCommand replayCommand, Collection<FailOn> failOn) {
    this.source = source;
    this.directory = directory.toAbsolutePath().normalize();
    this.context =
        new ReportContext(
            new ScheduleCache(source),
            replayCommand,
            List.copyOf(failOn),
            new Pages(PageMode.STATIC));
    checkDirectory(directory);
  }

  /** Throws {@link InvalidInputException} if a report would replace a file of another origin. */
  public static void checkDirectory(Path directory) {
    // report.json is written before the other summaries, so it marks them as a report's.
    Path marker = directory.resolve(ReportPaths.JSON);
    if (Files.exists(marker)
        && InputFiles.readFile(marker, () -> Files.readString(marker))
            .contains("\"campaign_id\"")) {
      return;
    }
    for (String name :
        List.of(ReportPaths.JSON, ReportPaths.INDEX, ReportPaths.JUNIT, ReportPaths.MARKDOWN)) {
      if (Files.exists(directory.resolve(name))) {
        throw new InvalidInputException(
            directory.resolve(name)
                + " is not part of an isofarm report and would be overwritten; choose another --out");
      }
    }
  }

  /**
   * Fetches the report and writes what changed. Full histories are left out until the campaign has
   * ended, so that a call every second is cheap.
   */
  public CampaignReport updateReport(String campaignId) throws IOException, InterruptedException {
    CampaignReport report = source.getReport(campaignId);
    writeFiles(report, report.summary().state().hasEnded());
    return report;
  }

  /** Fetches the report and writes what changed, full histories included. */
  public CampaignReport downloadReport(String campaignId) throws IOException, InterruptedException {
    CampaignReport report = source.getReport(campaignId);
    writeFiles(report, true);
    return report;
  }

  /** Rewrites the summaries of {@code written}, the latest report written, as incomplete. */
  public void markIncomplete(CampaignReport written) throws IOException, InterruptedException {
    writeFiles(written.markIncomplete(), written.summary().state().hasEnded());
  }

  private void writeFiles(CampaignReport report, boolean includesHistories)
      throws IOException, InterruptedException {
    List<ReportFile> files =
        new ReportFiles(source, context, report, includesHistories).listFiles();
    for (ReportFile file : files) {
      if (!file.version().equals(writtenVersions.get(file.path()))) {
        writeFile(file);
        writtenVersions.put(file.path(), file.version());
      }
    }
    for (var published : report.cases()) {
      Files.deleteIfExists(resolvePath(ReportPaths.getPendingPage(published.id())));
      Files.deleteIfExists(resolvePath(ReportPaths.getPendingFile(published.id())));
    }
    if (includesHistories) {
      deleteOutdatedPages(files.stream().map(ReportFile::path).collect(Collectors.toSet()));
    }
  }

  /** A lost history of an earlier campaign must not keep later ones from their verdicts. */
  private void writeFile(ReportFile file) throws IOException, InterruptedException {
    try {
      DurableFiles.writeAtomically(resolvePath(file.path()), file.renderer().renderContent());
    } catch (ApiException e) {
      boolean isSummary = !file.path().contains("/");
      if (isSummary || !e.isBlobLost()) {
        throw e;
      }
      System.err.println("warning: the report omits " + file.path() + ": " + e.getMessage());
    }
  }

  /** The page of a group or case that has left the report would keep showing its last status. */
  private void deleteOutdatedPages(Set<String> currentPaths) throws IOException {
    for (String name : ReportPaths.PAGE_DIRECTORIES) {
      if (Files.isDirectory(directory.resolve(name))) {
        try (Stream<Path> pages = Files.list(directory.resolve(name))) {
          for (Path page : pages.toList()) {
            String path = name + "/" + page.getFileName();
            if (PAGE_NAME.matcher(page.getFileName().toString()).matches()
                && !currentPaths.contains(path)) {
              Files.deleteIfExists(page);
              writtenVersions.remove(path);
            }
          }
        }
      }
    }
  }

  private Path resolvePath(String reportPath) {
    Path path = directory.resolve(reportPath).normalize();
    if (!path.startsWith(directory)) {
      throw new InconclusiveException(
          "the coordinator sent an identifier that gives the invalid path '" + reportPath + "'");
    }
    return path;
  }
}
