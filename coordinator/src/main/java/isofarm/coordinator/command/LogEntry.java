package isofarm.coordinator.command;

import java.time.Instant;

/**
 * A command in its stored form.
 *
 * @param time the leader's wall clock when it submitted the command
 */
public record LogEntry(int format, Instant time, Command command) {
  public static final int FORMAT = 1;
}
