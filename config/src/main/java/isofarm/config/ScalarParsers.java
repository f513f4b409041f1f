package isofarm.config;

import isofarm.base.Durations;
import isofarm.base.InvalidInputException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of the campaign file's scalar values. Each throws {@link InvalidInputException}. */
public final class ScalarParsers {
  private static final Pattern NAME = Pattern.compile("[^\\p{Cntrl}]{1,100}");
  private static final Pattern COUNT = Pattern.compile("[1-9]\\d{0,8}");
  private static final Pattern BYTE_COUNT =
      Pattern.compile("(\\d{1,12}(?:\\.\\d{1,3})?) ?(?:(?:([kmg])(i)?)?b)?");
  private static final Pattern SHARE = Pattern.compile("0|1|0?\\.\\d+|1\\.0+");
  private static final List<String> FEATURES =
      List.of(
          "append",
          "delete",
          "scan",
          "lock",
          "waits",
          "reset",
          "maintain",
          "yield",
          "read-only",
          "batch",
          "reverse-scan",
          "scan-limit",
          "delete-range",
          "savepoint",
          "conditional-put",
          "mixed-levels",
          "access-paths",
          ExtraSessions.FEATURE_NAME);

  private ScalarParsers() {}

  public static String parseCampaignName(String text) {
    return requireMatch(NAME, text, "a name of 1 to 100 printable characters");
  }

  static int parseCount(String text) {
    return Integer.parseInt(requireMatch(COUNT, text, "a positive integer"));
  }

  public static int parsePriority(String text) {
    int priority = COUNT.matcher(text.strip()).matches() ? parseCount(text) : 0;
    if (priority == 0 || priority > Campaign.MAX_PRIORITY) {
      throw new InvalidInputException(
          "expected a priority from 1 to " + Campaign.MAX_PRIORITY + ", got '" + text + "'");
    }
    return priority;
  }

  /** Parses {@code 4096}, {@code 64KiB} or {@code 1.5 MB}. */
  static long parseByteCount(String text) {
    Matcher size = BYTE_COUNT.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (size.matches()) {
      int exponent = size.group(2) == null ? 0 : "kmg".indexOf(size.group(2)) + 1;
      long byteCount =
          Math.round(
              Double.parseDouble(size.group(1))
                  * Math.pow(size.group(3) == null ? 1000 : 1024, exponent));
      if (byteCount > 0) {
        return byteCount;
      }
    }
    throw new InvalidInputException(
        "expected a positive size such as 4096, 64KiB or 10MB, got '" + text + "'");
  }

  static double parseShare(String text) {
    return Double.parseDouble(requireMatch(SHARE, text, "a number from 0 to 1"));
  }

  static String parseFeature(String text) {
    String feature = text.toLowerCase(Locale.ROOT);
    if (!FEATURES.contains(feature)) {
      throw new InvalidInputException(
          "unknown feature '" + text + "'; expected one of: " + String.join(", ", FEATURES));
    }
    return feature;
  }

  static Duration parseTimeout(String text) {
    Duration timeout = Durations.parseDuration(text);
    if (timeout.isZero()) {
      throw new InvalidInputException("expected a duration above 0");
    }
    return timeout;
  }

  /** Parses a time of day, which means its next occurrence after {@code now}, or a timestamp. */
  static Instant parseDeadline(String text, ZonedDateTime now) {
    try {
      if (text.length() > "00:00".length()) {
        return OffsetDateTime.parse(text).toInstant();
      }
      ZonedDateTime today =
          now.with(LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm", Locale.ROOT)));
      return (today.isAfter(now) ? today : today.plusDays(1)).toInstant();
    } catch (DateTimeParseException e) {
      throw new InvalidInputException(
          "expected a time of day such as 07:00 or a timestamp such as 2027-01-07T07:00:00+01:00, got '"
              + text
              + "'",
          e);
    }
  }

  private static String requireMatch(Pattern pattern, String text, String expected) {
    if (!pattern.matcher(text.strip()).matches()) {
      throw new InvalidInputException("expected " + expected + ", got '" + text + "'");
    }
    return text.strip();
  }
}
