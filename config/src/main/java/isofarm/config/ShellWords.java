package isofarm.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The quoting rules of a shell word. */
final class ShellWords {
  /** Matches $'…', '…' with the usual two spellings of an inner quote, and "…". */
  static final String QUOTED_PART =
      String.join(
          "|",
          "\\$'(?:[^'\\\\]++|\\\\.)*+'",
          "'(?:[^']++|'\"'\"'|'\\\\'')*'",
          "\"(?:[^\"\\\\]++|\\\\.)*+\"");

  private static final Pattern QUOTED_OR_ESCAPED_PART = Pattern.compile(QUOTED_PART + "|\\\\.");

  private ShellWords() {}

  /** Returns {@code word} without its quotes and the backslashes that escape punctuation. */
  static String removeQuotes(String word) {
    return QUOTED_OR_ESCAPED_PART
        .matcher(word)
        .replaceAll(part -> Matcher.quoteReplacement(unquotePart(part.group())));
  }

  private static String unquotePart(String part) {
    int lastIndex = part.length() - 1;
    return switch (part.charAt(0)) {
      case '$' -> part.substring(2, lastIndex).replaceAll("\\\\(['\"\\\\?])", "$1");
      case '\'' -> part.substring(1, lastIndex).replaceAll("'\"'\"'|'\\\\''", "'");
      case '"' -> part.substring(1, lastIndex).replaceAll("\\\\([$`\"\\\\])", "$1");
      default -> part.substring(1);
    };
  }
}
