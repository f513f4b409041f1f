package isofarm.report.table;

import isofarm.api.report.CaseSummary;
import java.util.List;

/** The paths of a report's files, relative to its directory and to its dashboard URL. */
public final class ReportPaths {
  public static final String INDEX = "index.html";
  public static final String JSON = "report.json";
  public static final String JUNIT = "junit.xml";
  public static final String MARKDOWN = "summary.md";
  public static final String PENDING_DIRECTORY = "pending";

  /** The dashboard's directory of reports, which has one subdirectory for each campaign id. */
  public static final String CAMPAIGNS_DIRECTORY = "campaigns";

  /** The directories of the pages that show a status. */
  public static final List<String> PAGE_DIRECTORIES = List.of("pages", "groups", PENDING_DIRECTORY);

  private ReportPaths() {}

  /** Returns a file name that differs from those of the other downloads on a page. */
  public static String getDownloadName(String path) {
    return (path.startsWith(PENDING_DIRECTORY + "/") ? "best-" : "")
        + path.substring(path.lastIndexOf('/') + 1);
  }

  /** Returns where the dashboard serves a report's file, relative to its mount point. */
  public static String getDashboardPath(String campaignId, String path) {
    return String.join("/", CAMPAIGNS_DIRECTORY, campaignId, path);
  }

  /** Only 1-minimal cases are in {@code cases/}. */
  public static String getCaseFile(String caseId) {
    return CaseSummary.isMaskedId(caseId) ? getRetainedFile(caseId) : "cases/" + caseId + ".json";
  }

  public static String getCasePage(String caseId) {
    return "pages/" + caseId + ".html";
  }

  public static String getGroupPage(String groupId) {
    return "groups/" + groupId + ".html";
  }

  public static String getConfirmedCaseFile(String caseId) {
    return "confirmed/" + caseId + ".json";
  }

  public static String getRetainedFile(String caseId) {
    return "retained/" + CaseSummary.parseFindingId(caseId) + ".json";
  }

  public static String getExportFile(String caseId, String extension) {
    return "exports/" + caseId + "." + extension;
  }

  public static String getHistoryFile(String id) {
    return "findings/" + CaseSummary.parseFindingId(id) + ".finding";
  }

  public static String getPendingFile(String findingId) {
    return PENDING_DIRECTORY + "/" + findingId + ".finding";
  }

  public static String getPendingPage(String findingId) {
    return PENDING_DIRECTORY + "/" + findingId + ".html";
  }

  public static String getFailureSchedule(int failureIndex) {
    return "failures/" + failureIndex + ".json";
  }
}
