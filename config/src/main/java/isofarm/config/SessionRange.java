package isofarm.config;

import isofarm.base.InvalidInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The inclusive range from which each run draws its number of sessions. */
public record SessionRange(int minimum, int maximum) {
  public static final SessionRange DEFAULT = new SessionRange(8, 32);
  private static final int LIMIT = 1024;
  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,9})(?:\\s*(?:-|\u2013|\\.\\.)\\s*(\\d{1,9}))?");

  public SessionRange {
    if (minimum < 2 || maximum < minimum || maximum > LIMIT) {
      throw new InvalidInputException(
          "expected an ascending range of 2 to "
              + LIMIT
              + " sessions, got "
              + minimum
              + "-"
              + maximum);
    }
  }

  /** Parses {@code 16} or {@code 8-32}. */
  public static SessionRange parseRange(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "expected a number or a range such as 8-32, got '" + text + "'");
    }
    int minimum = Integer.parseInt(matcher.group(1));
    return new SessionRange(
        minimum, matcher.group(2) == null ? minimum : Integer.parseInt(matcher.group(2)));
  }
}
