package isofarm.report.table;

/** The paths of a report's files, relative to its directory and to its dashboard URL. */
public final class ReportPaths {
  public static final String INDEX = "index.html";
  public static final String JSON = "report.json";
  public static final String JUNIT = "junit.xml";
  public static final String MARKDOWN = "summary.md";
  public static final String PENDING_DIRECTORY = "pending";

  /** The dashboard's directory of reports, which has one subdirectory for each campaign id. */
  public static final String CAMPAIGNS_DIRECTORY = "campaigns";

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

  public static String getCaseFile(String caseId) {
    return "cases/" + caseId + ".json";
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
    return "retained/" + caseId + ".json";
  }

  public static String getExportFile(String caseId, String extension) {
    return "exports/" + caseId + "." + extension;
  }

  public static String getHistoryFile(String findingId) {
    return "findings/" + findingId + ".finding";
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
