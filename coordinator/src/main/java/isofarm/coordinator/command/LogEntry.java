package isofarm.coordinator.command;

import java.time.Instant;

/**
 * A command in its stored form.
 *
 * @param time the leader's wall clock when it submitted the command
 * @param elapsedMillis how far the entry advances the cluster clock
 */
public record LogEntry(int format, Instant time, long elapsedMillis, Command command) {
  public static final int FORMAT = 6;

  /** Returns whether entries and snapshots of {@code format} are read into the present records. */
  public static boolean hasPresentRecords(int format) {
    return format >= 2 && format <= FORMAT;
  }
}
