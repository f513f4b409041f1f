package isofarm.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.ReportSource;
import isofarm.api.status.ReplicaSummary;
import isofarm.report.ci.FailOn;
import isofarm.report.html.Pages;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Serves the cluster's page at {@code index.html} and each campaign's report files under {@code
 * campaigns/ID/}. Links are relative, so the mount point must end with a slash. Thread-safe.
 */
public final class Dashboard {
  private final ReportSource source;
  private final ReportContext context;

  public Dashboard(ReportSource source) {
    this.source = source;
    this.context =
        new ReportContext(
            new ScheduleCache(source), ReplayCommand.FOR_DOWNLOADS, List.of(FailOn.ANY), true);
  }

  /**
   * Returns the content at {@code path}, or empty if there is none. Exceptions of the source, such
   * as for an unknown campaign, propagate.
   *
   * @param path decoded, relative to the mount point, and without a leading slash
   */
  public Optional<Content> renderPath(String path) throws IOException, InterruptedException {
    String fullPath = path.isEmpty() || path.endsWith("/") ? path + ReportPaths.INDEX : path;
    if (fullPath.equals(ReportPaths.INDEX)) {
      return Optional.of(encodePage(Pages.renderCluster(source.getStatus())));
    }
    String[] parts = fullPath.split("/", 3);
    if (parts.length < 3 || !parts[0].equals(ReportPaths.CAMPAIGNS_DIRECTORY)) {
      return Optional.empty();
    }
    CampaignReport report = source.getReport(parts[1]);
    for (ReportFile file : new ReportFiles(source, context, report, true).listFiles()) {
      if (file.path().equals(parts[2])) {
        return Optional.of(Content.forPath(file.path(), file.renderer().renderContent()));
      }
    }
    return Optional.empty();
  }

  /** Returns the page that replaces every other while the cluster has no leader. */
  public static Content renderOutage(String cause, List<ReplicaSummary> replicas) {
    return encodePage(Pages.renderOutage(cause, replicas));
  }

  private static Content encodePage(String html) {
    return Content.forPath(ReportPaths.INDEX, html.getBytes(UTF_8));
  }
}
