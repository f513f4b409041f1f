package isofarm.report.table;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Makes text from a target safe to display: no terminal escape sequence, line break, bidirectional
 * override or character that XML forbids remains.
 */
public final class ControlCharacters {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private ControlCharacters() {}

  public static String escapeLine(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(formatEscape(match.group().codePointAt(0))));
  }

  /** Escapes each line of a log, keeping its line breaks and indentation. */
  public static String escapeLog(String log) {
    return log.lines()
        .map(line -> escapeLine(line.replace("\t", "    ")))
        .collect(Collectors.joining("\n"));
  }

  private static String formatEscape(int codePoint) {
    return switch (codePoint) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> String.format(Locale.ROOT, codePoint <= 0xff ? "\\x%02x" : "\\u%04x", codePoint);
    };
  }
}
