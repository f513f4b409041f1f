package isofarm.report.table;

import org.jspecify.annotations.Nullable;

/**
 * One table cell.
 *
 * @param link a URL relative to the page; only HTML uses it
 */
public record Cell(String text, Style style, @Nullable String link) {
  /** How a cell is aligned and colored. */
  public enum Style {
    TEXT,
    NUMBER,
    /** The name of a state or a label, which HTML colors by name. */
    BADGE,
    /** Text of any length, which HTML shows below its row. */
    DETAIL
  }

  /** Returns the text for a table that has one line for each row. */
  public String joinLines() {
    return style == Style.DETAIL ? text.replaceAll("[\\r\\n]+", "; ") : text;
  }

  static Cell ofDetail(String text) {
    return new Cell(text, Style.DETAIL, null);
  }

  public static Cell ofText(String text) {
    return new Cell(text, Style.TEXT, null);
  }

  /** Returns the first line of {@code message}; the later ones hold a command line or a log. */
  static Cell ofFirstLine(String message) {
    return ofText(message.lines().findFirst().orElse(""));
  }

  static Cell ofCount(long count) {
    return ofNumber(Formats.formatCount(count));
  }

  static Cell ofNumber(String text) {
    return new Cell(text, Style.NUMBER, null);
  }

  static Cell ofBadge(Object state) {
    return new Cell(state.toString(), Style.BADGE, null);
  }

  static Cell ofLink(String text, String link) {
    return new Cell(text, Style.TEXT, link);
  }
}
