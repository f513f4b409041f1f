package isofarm.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.ReportSource;
import isofarm.report.html.Pages;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Serves the cluster's page at {@code index.html} and each campaign's report files under {@code
 * campaigns/ID/}. Thread-safe.
 */
public final class Dashboard {
  /** The path under which every replica serves the dashboard. */
  public static final String MOUNT = "/dashboard/";

  private static final Pattern FINDING_FILE =
      Pattern.compile(
          "\\w+/(?<id>(?<campaign>c\\d+)-\\p{XDigit}+)(" + CaseSummary.MASKED_SUFFIX + ")?\\.\\w+");

  private final ReportSource source;
  private final ScheduleCache schedules;

  /** The answer to a request for a path. */
  public sealed interface Response permits Content, Redirect {}

  /** {@code path} is relative to the mount point. */
  public record Redirect(String path) implements Response {}

  public Dashboard(ReportSource source) {
    this.source = source;
    this.schedules = new ScheduleCache(source);
  }

  /**
   * Returns the content at {@code path}, or where it has moved.
   *
   * @param path percent-encoded, since a campaign's name can contain a slash; relative to the mount
   *     point, and without a leading slash
   * @throws ApiException if there is no such path or campaign
   */
  public Response renderPath(String path, Pages pages) throws IOException, InterruptedException {
    String fullPath = path.isEmpty() || path.endsWith("/") ? path + ReportPaths.INDEX : path;
    if (fullPath.equals(ReportPaths.INDEX)) {
      return Content.forPath(fullPath, pages.renderCluster(source.getStatus()).getBytes(UTF_8));
    }
    String[] parts = fullPath.split("/", 3);
    if (parts.length < 2
        || parts[1].equals(ReportPaths.INDEX)
        || !parts[0].equals(ReportPaths.CAMPAIGNS_DIRECTORY)) {
      throw new ApiException(ErrorCode.NOT_FOUND, "the dashboard has no page " + path);
    }
    CampaignReport report =
        source.getReport(URLDecoder.decode(parts[1].replace("+", "%2B"), UTF_8));
    if (parts.length == 2) {
      return redirectTo(report.summary().id(), "");
    }
    List<FailOn> failOn = report.summary().failOn();
    ReportContext context =
        new ReportContext(
            schedules,
            ReplayCommand.FOR_DASHBOARD,
            failOn.isEmpty() ? List.of(FailOn.ANY) : failOn,
            pages);
    for (ReportFile file : new ReportFiles(source, context, report, true).listFiles()) {
      if (file.path().equals(parts[2])) {
        return Content.forPath(file.path(), file.renderer().renderContent());
      }
    }
    return locateMovedFile(report, parts[2]);
  }

  /** A campaign's name moves on every night, a finding becomes a case, and groups merge. */
  private Redirect locateMovedFile(CampaignReport report, String path) throws InterruptedException {
    String campaignId = report.summary().id();
    Matcher finding = FINDING_FILE.matcher(path);
    if (finding.matches()) {
      String id = finding.group("id");
      if (!finding.group("campaign").equals(campaignId)) {
        return redirectTo(finding.group("campaign"), path);
      }
      if (path.equals(ReportPaths.getPendingPage(id))) {
        return redirectTo(campaignId, locateFinding(report, id));
      }
    }
    for (GroupSummary group : report.groups()) {
      if (Stream.concat(group.formerIds().stream(), group.emptiedIds().stream())
          .map(ReportPaths::getGroupPage)
          .anyMatch(path::equals)) {
        return redirectTo(campaignId, ReportPaths.getGroupPage(group.id()));
      }
    }
    throw new ApiException(ErrorCode.NOT_FOUND, "campaign " + campaignId + " has no file " + path);
  }

  /** A duplicate has no page of its own. */
  private String locateFinding(CampaignReport report, String id) throws InterruptedException {
    return report.cases().stream().anyMatch(published -> published.id().equals(id))
        ? ReportPaths.getCasePage(id)
        : ReportPaths.getGroupPage(source.getRetestCase(id, /* retained= */ false).group());
  }

  private static Redirect redirectTo(String campaignId, String path) {
    return new Redirect(ReportPaths.getDashboardPath(campaignId, path));
  }
}
