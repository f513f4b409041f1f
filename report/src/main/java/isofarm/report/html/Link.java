package isofarm.report.html;

import isofarm.api.report.CaseSummary;
import isofarm.report.table.CaseFacts;
import isofarm.report.table.ReportPaths;

/** A link to {@code path}, which is relative to the report's directory. */
public record Link(String text, String path) {
  public static Link forCase(CaseSummary summary) {
    return new Link(
        summary.id() + ": " + CaseFacts.summarizeCase(summary),
        ReportPaths.getCasePage(summary.id()));
  }

  public String getFileName() {
    return ReportPaths.getDownloadName(path);
  }
}
