package isofarm.report.html;

/** A link to {@code path}, which is relative to the report's directory. */
public record Link(String text, String path) {}
