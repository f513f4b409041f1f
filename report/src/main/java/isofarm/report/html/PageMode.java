package isofarm.report.html;

/** Where a page is shown, and what its reader may do. */
public enum PageMode {
  /** A file in a report's directory. */
  STATIC,
  /** A dashboard page, which updates itself. */
  READ_ONLY,
  /** A dashboard page with the forms that edit groups. */
  EDITABLE;

  public boolean isDashboard() {
    return this != STATIC;
  }
}
