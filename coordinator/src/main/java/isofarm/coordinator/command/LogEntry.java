package isofarm.coordinator.command;

import java.time.Instant;

/**
 * A command in its stored form.
 *
 * @param time the leader's wall clock when it submitted the command
 * @param elapsedMillis how far the entry advances the cluster clock
 */
public record LogEntry(int format, Instant time, long elapsedMillis, Command command) {
  public static final int FORMAT = 3;

  /** Its entries and snapshots are read into the present records, and applied by the same rules. */
  public static final int PREVIOUS_FORMAT = 2;
}
