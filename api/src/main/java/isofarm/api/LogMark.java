package isofarm.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a leader had applied its log when it replied. A client sends its latest mark back, so
 * that a cluster whose state was rolled back learns of it.
 *
 * @param leadershipId random for each term of each process, since a rollback repeats terms
 */
public record LogMark(long leadershipId, long index) {
  public static final String HEADER = "Isofarm-Log";
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,18}):(\\d{1,18})");

  /** Returns null for a missing or malformed header. */
  public static @Nullable LogMark parseHeader(@Nullable String header) {
    Matcher matcher = FORMAT.matcher(header == null ? "" : header);
    return matcher.matches()
        ? new LogMark(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  public String formatHeader() {
    return leadershipId + ":" + index;
  }

  /** Replies arrive in any order, so only another leadership can lower the index. */
  LogMark chooseLatest(@Nullable LogMark earlier) {
    return earlier != null && earlier.leadershipId == leadershipId && earlier.index > index
        ? earlier
        : this;
  }
}
