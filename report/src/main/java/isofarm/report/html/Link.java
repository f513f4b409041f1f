package isofarm.report.html;

import isofarm.report.table.ReportPaths;

/** A link to {@code path}, which is relative to the report's directory. */
public record Link(String text, String path) {
  public String getFileName() {
    return ReportPaths.getDownloadName(path);
  }
}
