package isofarm.target.process;

import java.util.List;

/** Describes a native or sandboxed process in error messages. */
public final class ProcessText {
  public static final int SIGNAL_EXIT_BASE = 128;
  private static final int MAX_SIGNAL = 64;
  private static final int MESSAGE_LOG_LINES = 15;

  private ProcessText() {}

  public static String describeExit(int exitCode) {
    return "exited with code "
        + exitCode
        + (exitCode > SIGNAL_EXIT_BASE && exitCode <= SIGNAL_EXIT_BASE + MAX_SIGNAL
            ? " (signal " + (exitCode - SIGNAL_EXIT_BASE) + ")"
            : "");
  }

  /** Returns indented lines with {@code commandLine} and the last lines of {@code log}. */
  public static String describeCommandAndLog(String commandLine, String log) {
    List<String> logLines = log.lines().toList();
    StringBuilder text = new StringBuilder("\n  command: ").append(commandLine);
    for (String line :
        logLines.subList(Math.max(0, logLines.size() - MESSAGE_LOG_LINES), logLines.size())) {
      text.append("\n  log: ").append(line);
    }
    return text.toString();
  }
}
