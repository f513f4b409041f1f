package isofarm.coordinator.state;

import java.time.Instant;
import java.util.UUID;

/** The ids of dashboard sessions are UUIDs of version 7, which sort by the time of the login. */
public final class SessionIds {
  private static final int VERSION_INDEX = 14;

  private SessionIds() {}

  public static String createId(Instant loginTime) {
    return formatId(loginTime, UUID.randomUUID().getLeastSignificantBits());
  }

  /** An id of another version has no time, and counts as earlier. */
  static boolean isBefore(String id, Instant time) {
    return !id.startsWith("7", VERSION_INDEX) || id.compareTo(formatId(time, 0)) < 0;
  }

  private static String formatId(Instant time, long lowBits) {
    return new UUID((time.toEpochMilli() << 16) | 0x7000, lowBits).toString();
  }
}
