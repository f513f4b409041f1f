package isofarm.cli.campaign;

import java.time.Duration;
import java.time.Instant;

/** A status on standard error: one rewritten line on a terminal, otherwise a line now and then. */
public final class StatusLine {
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final String ERASE_LINE = "\r\033[K";
  private static final String DISABLE_WRAP = "\033[?7l";
  private static final String ENABLE_WRAP = "\033[?7h";

  // On Java 17, 21 and 25 the console is null unless it is a terminal.
  @SuppressWarnings("SystemConsoleNull")
  private final boolean isTerminal =
      System.console() != null && !"dumb".equals(System.getenv("TERM"));

  private Instant nextLogTime = Instant.MIN;

  public void showStatus(String status) {
    if (isTerminal) {
      System.err.print(ERASE_LINE + DISABLE_WRAP + status + ENABLE_WRAP);
    } else if (Instant.now().isAfter(nextLogTime)) {
      nextLogTime = Instant.now().plus(LOG_INTERVAL);
      System.err.println(status);
    }
  }

  public void eraseStatus() {
    if (isTerminal) {
      System.err.print(ERASE_LINE);
    }
  }
}
