package isofarm.base;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and prints durations as people type them. */
public final class Durations {
  private static final Pattern TERM =
      Pattern.compile("\\G\\s*(\\d{1,12}(?:\\.\\d{1,9})?|\\.\\d{1,9})\\s*([a-z]+)");
  private static final Duration LIMIT = Duration.ofDays(3650);

  private Durations() {}

  /** Parses text such as {@code 90s}, {@code 1.5h}, {@code 1h 30m} or {@code 2 minutes}. */
  public static Duration parseDuration(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (normalized.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = TERM.matcher(normalized);
    BigDecimal nanoseconds = BigDecimal.ZERO;
    int end = 0;
    while (matcher.find()) {
      Duration unit = parseUnit(matcher.group(2), text);
      nanoseconds =
          nanoseconds.add(
              new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.toNanos())));
      end = matcher.end();
    }
    if (end == 0 || end < normalized.length()) {
      throw describeSyntax(text);
    }
    if (nanoseconds.compareTo(BigDecimal.valueOf(LIMIT.toNanos())) > 0) {
      throw new InvalidInputException(
          "duration '" + text + "' exceeds the limit of " + LIMIT.toDays() + " days");
    }
    return Duration.ofNanos(nanoseconds.longValue());
  }

  /** Formats a duration with its two most significant units, such as {@code 1h30m}. */
  public static String formatDuration(Duration duration) {
    if (duration.toHours() > 0) {
      return duration.toHours()
          + "h"
          + (duration.toMinutesPart() > 0 ? duration.toMinutesPart() + "m" : "");
    }
    if (duration.toMinutes() > 0) {
      return duration.toMinutes()
          + "m"
          + (duration.toSecondsPart() > 0 ? duration.toSecondsPart() + "s" : "");
    }
    return duration.toSeconds() > 0 || duration.isZero()
        ? duration.toSeconds() + "s"
        : duration.toMillis() + "ms";
  }

  private static Duration parseUnit(String unit, String text) {
    return switch (unit) {
      case "ms", "msec", "millisecond", "milliseconds" -> Duration.ofMillis(1);
      case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
      case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
      case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
      case "d", "day", "days" -> Duration.ofDays(1);
      default -> throw describeSyntax(text);
    };
  }

  private static InvalidInputException describeSyntax(String text) {
    return new InvalidInputException(
        "expected a duration with a unit (ms, s, m, h or d), such as 90s or 1.5h, got '"
            + text
            + "'");
  }
}
