package isofarm.report.table;

import isofarm.api.finding.ScheduleSize;
import isofarm.base.Durations;
import isofarm.history.finding.ReplayCounts;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** Formats quantities for people, independently of the locale. */
public final class Formats {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final List<String> BYTE_UNITS = List.of("kB", "MB", "GB", "TB");

  private Formats() {}

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Returns the count followed by {@code noun}, which must have a regular plural. */
  public static String formatCount(long count, String noun) {
    return formatCount(count) + " " + noun + (count == 1 ? "" : noun.endsWith("ss") ? "es" : "s");
  }

  public static String formatShare(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share).replace(".0%", "%");
  }

  public static String formatSeconds(double seconds) {
    return seconds < 10
        ? String.format(Locale.ROOT, "%.1fs", seconds)
        : Durations.formatDuration(Duration.ofSeconds(Math.round(seconds)));
  }

  public static String formatReplays(ReplayCounts replays) {
    return replays.hits() + " of " + replays.runs();
  }

  public static String formatSize(ScheduleSize size) {
    return formatCount(size.transactionCount(), "transaction")
        + ", "
        + formatCount(size.operationCount(), "operation");
  }

  public static String formatTime(Instant time) {
    return TIME.format(time);
  }

  static String formatBytes(long byteCount) {
    double value = byteCount / 1000.0;
    int unitIndex = 0;
    for (; Math.abs(value) >= 1000 && unitIndex < BYTE_UNITS.size() - 1; unitIndex++) {
      value /= 1000;
    }
    return String.format(Locale.ROOT, "%.1f %s", value, BYTE_UNITS.get(unitIndex));
  }
}
